# script-pipe-loses-and-repeats-lines

Left over from [the same bug in srun](bug-srun-pipe-loses-and-repeats-lines.md), and **open**. After a restart, a pipe from `gang run --once` has one task's lines twice and none of the other's. A regular file and `--saved-output` are exact.

Cause: the script's stream merges its tasks, and the client takes another task's line at the same position for a revised one.

A fix was built in dcf79f871, and undone. From the first difference on, the client counted the printed lines that the replay had yet to repeat. It withheld a line that differed from one of them only in numbers, and printed it once that one had come too.
A property test showed each line once under any permutation. An independent test (model-labelled) then broke it three times.

| Input | Result | Repair that was built |
|---|---|---|
| A task prints more lines than were rolled back | Its withheld lines followed its later ones | The first short integer of a line counts as its task's label |
| Each line has a time | No exact repetition released the withheld lines | The same |
| The replay prints fewer lines of one text | Later new lines were lost, which was a regression | Withhold only in step, or if all integers are equal |

All four scripts passed then, but each repair is a guess that other output defeats. A line that begins with a varying count is printed twice, and a solver that needs fewer iterations in the replay loses lines of its next step.
The stream does not say which task wrote a line, so an exact fix needs that in the log.

Tests: `test/regression/workflows/script-pipe-loses-and-repeats-lines`, an expected failure, and `script-pipe-loses-lines-after-shorter-replay`.

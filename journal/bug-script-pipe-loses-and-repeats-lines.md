# script-pipe-loses-and-repeats-lines

Left over from [the same bug in srun](bug-srun-pipe-loses-and-repeats-lines.md). After a restart, a pipe from `gang run --once` had one task's lines twice and none of the other's.

Cause: the script's stream merges its tasks, and the client took another task's line at the same position for a revised one.

Fix: from the first difference on, the client counts the printed lines that the replay has yet to repeat. A line that differs from one of them only in numbers is withheld, since nothing tells a revision from another task's line yet.
If the printed line comes after all, the withheld one takes its place. Holding every line until its checkpoint would stall a program that waits for one, and separate streams would lose the order with the script's own lines.

An independent test (model-labelled) broke the first version twice. Withheld lines followed their task's later ones (`script-pipe-reorders-task-lines`), and lines with a time never released them (`script-pipe-loses-lines-beside-timings`).
So a line no longer counts as a revision if its first short integer differs, unless that is its last number. Comparing all integers would print each line with a time of day twice.
It also took new lines for revisions after a shorter replay, and lost them (`script-pipe-loses-lines-after-shorter-replay`). A line is now withheld only while every line so far has had the text of the one at its position, as before this fix, or if all its integers are equal.

That is a heuristic, because the stream does not say which task wrote a line. Tasks that print equal text and have no label of that kind can still arrive out of order, or lose lines that have a time. A line that begins with a
varying integer is printed twice. An exact fix needs the task of each line in the log.

Not fixed either: a replay of over 8,192 lines, or from within a line, is still matched by position until its last 8,192.

Tests: `TestMergedLinesArePrintedOnceInAnyOrder`, `TestMergedOutputEndsWithTheSurvivingHistory`, `test/regression/workflows/script-pipe-loses-and-repeats-lines`.

Cost: two more checksums for each line of such a stream, and 128 KiB. A withheld line is also reported as a revision. If a replay revises a line, and a later one equals the old version, the pipe gets the two versions in exchanged places.

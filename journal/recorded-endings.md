# Recording what a job's end includes

## Problem

Several commands inferred success from the absence of an error. Each case had a reproducer that exited with 0 and lacked data.

| Case | What was inferred |
|---|---|
| `gang put` while the output was saved | The job succeeded in the same incarnation, so the output has the file |
| A script that fails long after an OOM kill | After 16 refused cuts, the script must have tolerated the kill |
| A replay that ends before its signal | The running time of a signal is reached again |
| `gang suspend` just after a host's failure | The job is suspended, so its work is saved |
| A cancellation with two faults, or on a full disk | One repetition of the stop is enough, and failures during a stop come from the killed ranks |

## Put

| Option | Verdict |
|---|---|
| Check after the write whether the ranks were killed | A stop file that ends the job at once would be reported as lost although it arrived |
| The kill waits for every put | A stalled client would hold the job's end |
| The kill waits for renames that have begun, and refuses later ones (chosen) | The child renames only after a marker byte, which follows the whole upload and the admission |

## OOM kill

No number of refused cuts is right, because a script may run for hours between the kill and its exit, or never fail. So cuts go on, each says whether
it follows a kill, and the leader keeps the last one that does not. The flag is in the rank's image, because a new slot's cgroup has no count.

Reusing `retained_checkpoint` was the first plan. It fails if a time limit or cancellation falls between the kill and the failure, since the output then needs that field.

Costs: one more checkpoint on disk until the job ends, and signals are pruned only up to it. A job that tolerated a kill and fails later for another reason
still has the cause `memory_limit`, as under Slurm, and resumes from the older state. Nothing shows whether a script's exit code follows from the kill, so unless that code is 137, the reason says that it may not.

## Signals

| Option | Verdict |
|---|---|
| A cut after each signal | It can save a program that is already failing because of the signal, and replace the checkpoint that works |
| A cut before each signal | The signal waits for a save in progress, which can take minutes |
| Deliver at once after a restart | The program may not have its handler yet |
| Repeat a replay that ended too early (chosen) | It costs nothing unless that happens |

The repeated replay gets the signal a tenth of its length, and at least 1 s, before the previous one's end. Half its length would converge sooner, but a signal that
means "stop" would then cut the run short. A signal that is due at the checkpoint is sent while the ranks are still frozen: the reproducer's program exits
within 50 ms of its restore, and would race with a separate command.

## Stops

A stop is repeated up to the restart limit. The first guess for "a canceled job beside a full host" was the replica's disk, but with a third host that case
already worked. The loss showed when the rank's own disk filled in the grace period: its write hung for 30 s, the coordinator ignored the report, and the output lacked the
20 MiB restart file, in 3 of 3 layouts. With the restart, the cancellation takes 1 to 2 s and has the file.

With two hosts, of which the second is full, the output is still that of the cut before the stop, and the reason says so. A cancellation must end, and
`gang resume` continues from that cut. The same holds for a fault before that cut has committed, which loses at most one interval.

`gang signal KILL` now gives up the output as early as a cancellation does. It used to wait 10 minutes for a second host.

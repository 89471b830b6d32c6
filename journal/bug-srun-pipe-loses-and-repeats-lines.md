# A pipe from srun lost and repeated lines

Found by an independent test of workflows (model-labelled). After a restart, it had one task's lines twice and none of the other's.

Cause: the launcher merged the tasks into the stream of slot 0 in their order of arrival, and the client matches a replay by its position in a stream.

Fix: the tasks of an `srun` outside a job write to the streams of their own slots, like the ranks of `gang run`.

Matching lines by content was rejected: it cannot tell a revised timing from another task's line. The steps of a script keep the merged stream, because their lines must stay in order with the
script's. So a pipe from `gang run --once` [still has this bug](bug-script-pipe-loses-and-repeats-lines.md). A regular file and `--saved-output` are exact.

Test: `test/regression/workflows/srun-pipe-loses-and-repeats-lines`.

Cost: `gang logs --label` shows such a job's lines with their slots.

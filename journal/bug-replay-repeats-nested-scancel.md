# A replayed `scancel` canceled a job that had been resumed

Found by an independent test of Slurm's commands and workflows (model-labelled). The calling job's host had crashed before its next checkpoint.

Cause: a cancellation from inside a job had no request ID.

Fix: it has one, and the canceled job's record keeps the newest 32.

Test: `test/regression/workflows/replay-repeats-nested-scancel`, and `TestReplayedCancellationLeavesAResumedJobAlone`.

Cost: none.

# `--after` and `gang wait` did not follow a requeue

Found by an independent test of Slurm's commands and workflows (model-labelled). One successor was canceled, another ran on partial results, and `gang wait` exited with 143. The advice to resume the replaced run ran it a second time.

Cause: only Slurm's dependencies and `sbatch --wait` knew of next runs.

Fix: all dependencies are redirected, `Client.FollowJob` continues with the next run, and a replaced run cannot be resumed.

Test: `test/regression/workflows/requeue-breaks-gang-after-and-wait`, and `TestDependentsFollowARequeuedJobUntilAllItsRunsHaveEnded`.

Cost: none.

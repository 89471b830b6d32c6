# Canceling a requeued job released its dependents while its first run was ending

Found by an independent test of Slurm's commands and workflows (model-labelled). An `afterany` job started without the restart file.

Cause: dependents followed only the newest run, which ends at once in the queue.

Fix: [one definition of an ended job](ended-jobs.md).

Test: `test/regression/workflows/cancel-after-requeue-releases-dependents-early`, and `TestDependentsFollowARequeuedJobUntilAllItsRunsHaveEnded`.

Cost: none.

# A dependency on a run that had just been replaced canceled its job

Found by an independent test of Slurm's commands and workflows (model-labelled). 95 of 100 tasks never ran.

Cause: the leader accepted the ID of a replaced run as it was.

Fix: it resolves a dependency to the newest run.

Test: `test/regression/workflows/requeue-during-sbatch-cancels-dependents`, and `TestDependentsFollowARequeuedJobUntilAllItsRunsHaveEnded`.

Cost: none.

# Finished tasks of a running array expired

Found by an independent test of Slurm's commands and workflows (model-labelled). `sbatch --wait` exited with 1 although all tasks succeeded. A later `afterok` on the array would have missed a canceled task.

Cause: tasks expired one by one.

Fix: they expire together, as if all had ended with the last.

Test: `TestTasksOfAnArrayExpireTogether`. The reproducer `workflows/sbatch-wait-fails-on-expired-task` passes too, but runs too many jobs for the suite.

Cost: the leader keeps up to 999 more records for each unfinished array.

# A job emptied the log of the array that it had submitted

Found by an independent test of Slurm's commands and workflows (model-labelled). The tasks' lines ended in `NAME.replaced`, and the submitter failed with a conflict.

Cause: `sbatch` inside a job commits once. The dry run that precedes the creation of a shared log used that commit, so the empty log was published after the tasks had written.

Fix: a dry run changes nothing, and takes no commit.

Test: `test/regression/workflows/nested-sbatch-empties-shared-log`.

Cost: none.

# A task of an array with a limit started before the previous one's files were written

Found by an independent test of Slurm's commands and workflows (model-labelled). With `%1`, a segment continued from an older restart file.

Cause: the limit counted a task only until its state was final.

Fix: [one definition of an ended job](ended-jobs.md).

Test: `test/regression/workflows/array-limit-starts-task-before-files`, and `TestArrayLimitCountsATaskUntilItsFilesAreWritten`.

Cost: one delivery between two tasks.

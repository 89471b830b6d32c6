# `aftercorr` gave a task without a counterpart no dependency

Found by an independent test of Slurm's commands and workflows (model-labelled). It ran before any task of the other array had ended.

Cause: `sbatch` added only dependencies with a matching index.

Fix: such a task waits for the whole array, as in Slurm 22.05.

Test: `test/regression/workflows/aftercorr-starts-unmatched-task`.

Cost: none.

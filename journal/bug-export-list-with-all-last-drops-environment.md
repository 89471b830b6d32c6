# `--export=NAME=VALUE,ALL` dropped the environment

Found by an independent test of Slurm's commands and workflows (model-labelled). The job ran with a login environment.

Cause: only the first item could be `ALL`.

Fix: any item can be `ALL`, `NONE` or `NIL`.

Test: `test/regression/workflows/export-list-with-all-last-drops-environment`.

Cost: none.

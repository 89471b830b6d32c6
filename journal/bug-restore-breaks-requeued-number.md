# A restore gave a requeued job another number

Found by an independent test of the operator's tools (model-labelled). `sacct` and `scancel` did not find it.

Cause: the first run kept the number that it had in the backup.

Fix: a returned record takes its number from an earlier run of the same job.

Test: `test/regression/administration/restore-breaks-requeued-number`.

Cost: none.

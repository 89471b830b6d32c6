# A second restore of one backup used a job number again

Found by an independent test of the operator's tools (model-labelled). `sbatch` truncated the earlier job's log.

Cause: each restore skipped the same million.

Fix: it also skips 100 numbers for each second of the backup's age. A cluster that averages more than 100 submissions a second between the two restores can still repeat one.

Test: `test/regression/administration/second-restore-reuses-job-number`.

Cost: numbers jump by 8.6 million for each day of the backup's age.

# restore-loses-usage-of-batch-job

Found by an independent test of the operator's tools (model-labelled). A restore dropped all usage of a batch job that had started after the backup.

Cause: hosts copy a placed job's record at its commits, and a batch job makes none.

Fix, in part: hosts also copy the hourly save of the usage. **Up to an hour is still lost.**
Charging the time since the copy was rejected on paper: it would include the outage of the managers, after which the job may not have run.

Tests: `TestRestoreKeepsTheHourlyUsageOfABatchJob`. `test/regression/operator/restore-loses-usage-of-batch-job` is an expected failure.

Cost: two small writes for each running job and hour.

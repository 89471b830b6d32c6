# A second lock turned exact updates into conflicts

Found by an independent test of [claims](claims.md) (model-labelled). Tasks that each held a lock of their own, and raised a counter twice under a common one, failed. 2566f39d passes.

Cause: [the first read under a lock](locked-updates.md) counted until the job's last lock ended.

Fix: a read that follows a further lock replaces the earlier one.

Test: `test/regression/reports/second-lock-causes-false-conflict` and `TestReadUnderANewLockReplacesAnEarlierOne`.

Cost: a job that reads a file, takes another lock, reads the file again and then writes from its first read gets no conflict.

# coordinator-cannot-leave-hung-disk

A known limit, which no test showed. A job rolled back 2 s or more after its coordinator's disk was quarantined, even if that disk had recovered.

Cause: A cut needed the local disk for the directory and the log, and ranks were blocked in their writes to the log. The deadline ran for as long as the quarantine.

Fix: The log and the new blocks stay in memory, and a substitute holds the first copies. The deadline runs only while the fault lasts and the job has somewhere to go.

Test: test/regression/operator/coordinator-cannot-leave-hung-disk, `TestRecoveredDiskRollsBackNoJob`, and the coordinator's `testdata/avoided_disk`.

Cost: If the cut hangs all the same, the rollback comes after 15 s or more instead of 2 s. See [faulty-disks](faulty-disks.md).

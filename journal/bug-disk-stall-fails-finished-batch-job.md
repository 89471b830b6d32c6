# disk-stall-fails-finished-batch-job

Found by an independent test of recovery (model-labelled), as a regression of [faulty-disks](faulty-disks.md). A batch job exited with 0 while its disk stalled. Its files exceeded the memory that replaces the disk, and it failed 6 s after the quarantine and lost them.

Cause: A save that used to hang now failed at once, and eight failures gave up the output's host.

Fix: Failures for a quarantined disk do not count, unless the job was killed or its cancellation forced. The leader restarts a job that can run elsewhere, and gives up the output of a stopped one after 10 minutes.

Test: test/regression/core/disk-stall-fails-finished-batch-job, and `TestCanceledJobWithNoOtherHostsWaitsTenMinutesForItsDisk`.

Cost: A job that has succeeded and cannot restart waits until the disk recovers, or until it is canceled, because that disk has the only copy.

# A restore without disk space failed a job

Found by an independent test of the system's limits (model-labelled). After a crash, the only free slot was on a host without space for the image. The job used up its 12 restarts in 35 s.

Cause: placement ignored disks.

Fix: a placement needs room on each host. A job that finds a disk full anyway is charged more than the space that it had, so it waits instead of returning.

Tests: `test/regression/limits/restore-without-disk-space-fails-job`, `TestRestartWaitsForADiskThatTakesTheImageAndItsChanges`, `TestJobDoesNotReturnToTheDiskThatItFoundFull`.

Cost: see [the account of disk bytes](disk-account.md).

# hung-reads-hang-restore

Found by an independent test of disk faults (model-labelled). The reads of a disk hung while its writes completed. A job that restored a rank there stayed `starting`, and the host `ready`.

Cause: The disk probe only wrote.

Fix: It also reads its 4 KiB back from the device, so the host is quarantined and the job starts elsewhere.

Test: test/regression/core/hung-reads-hang-restore.

Cost: One read of 4 KiB every 2 s. A disk on which only some blocks hang still passes the probe.

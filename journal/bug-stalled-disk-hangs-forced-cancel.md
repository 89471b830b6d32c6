# stalled-disk-hangs-forced-cancel

Found by an independent test of disk faults (model-labelled). With the coordinator's disk hung and no free slot, `gang cancel --force` had not returned after 25 minutes.

Cause: The output was saved to that disk. The leader gave up a faulty disk only for a job that could restart elsewhere.

Fix: The output goes through memory to two other hosts. If even that hangs, the deadline ends a job that is to stop, with or without free slots.

Test: test/regression/core/stalled-disk-hangs-forced-cancel, and `TestCanceledJobWithNoOtherHostsWaitsTenMinutesForItsDisk`.

Cost: See [faulty-disks](faulty-disks.md).

# stalled-disk-hangs-batch-job

Found by an independent test of disk faults (model-labelled). A batch job on a hung disk stayed frozen and `running` for as long as the disk hung.

Cause: Its coordinator leaves by a cut, which needed that disk and had no timeout. The leader gave up only MPI jobs.

Fix: The job moves through memory, and the cut pins its images on a substitute. The leader's deadline also covers a batch job that may restart.

Test: test/regression/core/stalled-disk-hangs-batch-job.

Cost: See [faulty-disks](faulty-disks.md).

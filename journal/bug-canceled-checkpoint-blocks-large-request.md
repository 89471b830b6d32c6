# A canceled job's checkpoint blocked a large request

Found by an independent test of [the account of disk bytes](disk-account.md) (model-labelled), before any release. On an idle cluster with disks that were two thirds free, a job that requested much memory and used little stayed queued.

Cause: on a disk far below the documented size, the estimate of a new job's images was a share of the disk, which said nothing about the job, and kept checkpoints counted against it.

Fix: on such a disk they count as other data, which lowers the estimate. On a disk of the documented size the estimate is the memory limit, and the job waits; its reason now says what frees the space.

Tests: `test/regression/limits/canceled-checkpoint-blocks-large-request`, `TestKeptCheckpointBlocksNoJobOnSmallIdleDisks`.

Cost: on small disks, a job that does use its limit starts, finds a disk full, and only then waits.

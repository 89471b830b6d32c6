# A disk without inodes failed a job

Found by an independent test (model-labelled). The host stayed `ready`, and a job that fitted only with it failed after 12 restarts.

Cause: the store read only the free bytes.

Fix: with under 64 free inodes it has no free bytes, so the host counts as full.

Tests: `test/regression/core/disk-without-inodes-fails-job`, `TestFileSystemWithoutInodesHasNoFreeBytes`.

Cost: none.

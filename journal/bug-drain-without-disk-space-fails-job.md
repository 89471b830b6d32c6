# A drain without disk space failed a job

Found by an independent test of the system's limits (model-labelled). The job left its hosts, was restored 13 times onto a disk that could not take its image, and failed.

Cause: the checks before a handover and a move counted only slots.

Fix: both need room for the images and their changes, and the drain waits with that reason.

Tests: `test/regression/limits/drain-without-disk-space-fails-job`, `TestDrainWaitsForADiskThatTakesTheImage`.

Cost: see [the account of disk bytes](disk-account.md).

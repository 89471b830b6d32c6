# A write under a lock conflicted with another job's empty version

Found by an independent test of shared directories (model-labelled). A job opened an empty file, another emptied it again under its lock, and the first then locked and wrote it. It failed, with an empty `NAME.replaced`.

Cause: a first lock did not move descriptors between two empty versions, so the write started from the replaced one.

Fix: it does if the file is open for writing.

Test: `test/regression/reports/empty-locked-file-gives-false-conflict` and `TestLockMovesAWritableDescriptorBetweenEmptyVersions`.

Cost: an open of the base's file for each such move.

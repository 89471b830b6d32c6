# A queue that was emptied and reopened lost the next item

Found by an independent test of the fixes of locks (model-labelled). A job emptied a file under its lock, closed it, and opened it for its next lock before a checkpoint. Another job got the consumed item again, and the first then erased that job's item. Both succeeded. 2566f39d reported a conflict.

Cause: an empty closed version does not count while its file is open again, because ROMIO creates files so. The claim passed without it, and the next lock applied the unpublished truncation to the other job's version.

Fix: a version that was emptied under a lock counts as synced. A restart between the truncation and the close forgets that.

Test: `test/regression/reports/reopened-emptied-queue-loses-item` and `TestFileThatWasEmptiedUnderItsLockIsPublishedAlthoughItIsReopened`.

Cost: `truncate -s0 file; program >file` can publish the empty file while the job holds any lock.

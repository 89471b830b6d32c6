# A lock after a restart repeated a published truncation

Found by an independent test of the fixes of locks (model-labelled). A job emptied a queue, opened it again after the publication, and restarted. Its next lock erased another job's item, and both succeeded. 2566f39d reported a conflict.

Cause: a first lock applies an unpublished truncation to the newer version, for `9>lock`. After a restart, an empty file that is open again does not count as published.

Fix: only a truncation that no close has completed is applied. [A related fix](bug-reopened-emptied-queue-loses-item.md) had already covered one under a lock.

Test: `test/regression/reports/restart-repeats-published-truncation`, and `TestLockAfterARestartRepeatsNoClosedTruncation` for a truncation without a lock.

Cost: a closed truncation without a lock was dropped if another job's version arrived before it was published. [That is now a conflict](bug-replaced-empty-queue-repeats-item.md).

# Two SQLite connections of one job lost another job's commits

Found by an independent test of [claims](claims.md) (model-labelled). Each of two jobs had one process that kept its connection, and one that connected for each transaction. In 3 of 30 such pairs rows were lost, and all jobs succeeded.

Cause: a file's first lock is stored while the server examines the base. A second process's lock was granted meanwhile, and that process read the old header. The descriptors then moved, so its lock for writing found nothing newer.

Fix: other locks of a file wait until its first is answered. That one also waits for a pending opening of the base's file. A lock for writing on an inode that has lost its path fails.

Test: `TestNoLockIsGrantedWhileTheFirstMovesTheDescriptors`. The reproducer is a race that takes a minute, and is not adopted. With the fix, 36 pairs lost no row. One of their 3,600 transactions failed with
[the I/O error of an outdated connection](bug-first-sqlite-connection-stays-stale.md).

Cost: a concurrent lock waits for one examination of the base.

# A second SQLite connection left the first with old rows

Found by an independent test of [claims](claims.md) (model-labelled). After another job's insertion, the first connection counted fewer rows than the second, and could not write.

Cause: the second opened a new inode, so the first could no longer move to the file at its next lock.

Fix: an open first moves the descriptors of an earlier version that the job has locked before. To move every descriptor that is open for writing was rejected: Fortran opens its inputs so, and must keep a file that is replaced.
A connection that has had no transaction since the server started therefore stays behind, and its first one fails with an I/O error.

Test: `test/regression/reports/first-sqlite-connection-stays-stale` and `TestSecondConnectionLeavesTheFirstNoOutdatedDatabase`.

Cost: a map lookup for each open of a file of a live base.

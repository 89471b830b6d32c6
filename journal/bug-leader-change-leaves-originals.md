# A change of the leader left the links of a removed job

Known from reading (K86). A job that may be resumed keeps the files that its outputs displace, as `.gang-displaced-original-*` links. If the leader changed between the job's removal and their deletion, they stayed in the user's directories for good.

Cause: the pending cleanup was only in the leader's memory.

Fix: it is stored in the transaction of the removal, and deleted when it ends.

Tests: `TestCleanupOfARemovedJobOutlastsItsLeader`, `TestChangesBeyondOneTransactionSurviveRestart`. No script shows it.

Remains: a backup has no pending cleanups, and a cleanup is still given up after three hosts have failed.

Cost: two more writes to etcd for the removal of such a job.

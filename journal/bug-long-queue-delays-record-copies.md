# With a long queue, a restore lost results that were seconds old

Found by an independent test of the operator's tools (model-labelled), also in 2566f39d. The dependency of 7,000 queued tasks was met. Of 36 that had succeeded 3 s before the managers were lost, 2 and 8 were suspended after the restore.

Cause: a host copied records in the order of its directive, and finished one directive before it read the next. A commit's copy waited behind 7,000 others.

Fix: the leader lists the jobs with an unsynced commit first, and the host turns to a newer directive after each 32 records.
Newest first was rejected: the commit that releases 7,000 jobs is older than their changes.

Test: `TestRecordOfACommitIsCopiedBeforeOthers`, `TestNewerRetentionListDoesNotWaitForALongOne`. `test/regression/operator/long-queue-delays-record-copies` takes over 4 minutes and races with time, so CI does not run it.

Cost: none measured.

# locked-update-is-lost-silently

Found by an independent test of the users' files (model-labelled). Two jobs each added an entry to a catalog under `flock`. One entry was in no file, and both jobs succeeded.

Cause: The input was the version at the job's first write, although the job had read another under a lock that it still held.

Fix: The server records what is read under a lock, and the output keeps a different version and reports a conflict ([design](locked-updates.md)).

Test: `TestChangeOfAFileThatHasChangedUnderALockIsAConflict`, `TestChangeBeforeALockedReadIsNoConflict`, `TestLockedReadOfAPublishedFileOutlastsARestart` and test/regression/files/locked-update-is-lost-silently.

Cost: A job that holds a lock for its whole run gets a conflict if it rewrites a file that has changed since it first read it.

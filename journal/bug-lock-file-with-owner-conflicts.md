# A lock file with its owner's name was a conflict

Found by an independent test of the fixes (model-labelled). Each task ran `( flock 9; echo ID >&9 ) 9>lock`, and a handover took 30 s.

Cause: the truncation at the open counted as an unpublished change. It also overwrote the closed version, for which the job's publication then waited.

Fix: a lock moves an empty, open file to the newer version, and truncates that. Truncating a small file that has had a [claim](claims.md) drops its closed version.

Test: `test/regression/reports/lock-file-with-owner-conflicts` and `TestLockFileThatEachJobTruncatesAndWritesIsNoConflict`.

Cost: that version may never be published.

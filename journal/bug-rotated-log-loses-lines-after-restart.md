# Writes to an open published file were lost after a restart

Found by an independent test of the fixes of live bases (model-labelled). If someone else had changed the file, each later write reached no output, and the job succeeded.
This was a regression of [the fix for open published files](bug-open-published-file-ignores-host-change.md).

Cause: a checkpoint lists no ranks for a file that has a name. The restore's own lookup therefore superseded the file as if nobody had it open, and the rank reopened an inode without a name.

Fix: such a file is compared with the base only while an active rank has it open, and never for a restoring one.

Test: `test/regression/reports/rotated-log-loses-lines-after-restart`, `restart-loses-updates-of-shared-open-file`, `TestWriteAfterARestartReachesAPublishedFileThatTheHostHasTaken` and the model `TestRandomOpenFileLosesNoRecord`.

Cost: none.

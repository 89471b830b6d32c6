# restored-descriptor-locks-without-claim

**Open.** Found by an independent test of the fixes (model-labelled). A job had its own published file open for reading, and another job replaced the file under its lock. After a restart, the first job got that lock too.

Cause, inferred: a lookup during the restore supersedes the entry before the rank has reopened it, so the descriptor has no name to claim. Not tried.

Test: `test/regression/reports/restored-descriptor-locks-without-claim`, an expected failure.

# Tasks each wrote the header of a locked table

Found by an independent test of the fixes (model-labelled). Each ran `test -s` and appended under `flock`. A consumer also missed what a producer had appended.

Cause: a [claim](claims.md) ended at the unlock if the job had only appended to files that it had not read.

Fix: that exception is gone. A holder that has released a lock asks for waiters, and then takes its cut at once.

Test: `test/regression/reports/locked-append-repeats-header` and `TestJobThatWaitsForAnEndedLockBringsTheHoldersCutForward`.

Cost: jobs that append under one lock take turns, with a checkpoint and a publication for each. Appends without a lock do not.

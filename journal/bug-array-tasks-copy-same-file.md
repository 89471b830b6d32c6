# Array tasks that copied one file failed with a conflict

Found by an independent test of users' reports (model-labelled). Each task ran `cp namelist results/`, and one or two were `FAILED` with equal copies as `namelist.replaced`.

Cause: `cp` creates its destination with `O_EXCL`, and two equal files from `O_EXCL` may be two winners of one lock.

Fix: the mount reads the caller's name. An exclusive creation by `cp` or one of a few similar programs is no lock. Different contents remain a conflict.
A preceding `stat` does not tell them apart, since the shell's `noclobber` makes one too. Nor does an open source file, which may be outside the job directory. Any other program keeps the conflict.

Test: `test/regression/reports/array-tasks-copy-same-file`, which showed the bug in only some runs, and `TestEqualCopiesAreNoConflictUnlikeEqualLockFiles`.

Cost: one read in `/proc` for each exclusive creation. Two jobs that use `cp -n` of equal files as a lock get no conflict.

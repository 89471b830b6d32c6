# Every task won every `mkdir` after a test for a marker

Found by an independent test of [claims](claims.md) (model-labelled). With `[ -e work/N/done ] && continue; mkdir work/N || continue`, each item ran in every task, and all succeeded.

Cause: the mount counted the lookups of a missing name, and so took that of `work/N` on the way to the marker for a test of the directory. Such a `mkdir` succeeds in every job.

Fix: the mount reads the path of the call that misses a name, so only a test for the directory itself counts, or a creation in it. A test for `out/figures` now also counts while `out` is missing.
In a directory that does follow a test, equal files of up to 32 bytes are a conflict, unless they are copies or locked.
At first that covered every size and subdirectory, which would have failed the tasks that each save one configuration there.

Test: `test/regression/reports/marker-test-disables-mkdir-claim`, `TestOnlyATestForTheDirectoryItselfLetsALosingMkdirSucceed` and `TestOnlyEqualMarkersInATestedDirectoryAreAConflict`.

Cost: each miss in a live base of a job that publishes reads the caller's system call and path: [figures](claims.md#the-third-test). Tasks that test for one directory at the same time and each `touch` the same file in it fail.

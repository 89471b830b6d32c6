# rename-from-rotated-directory-fails

**Open.** Found by an independent test of the fixes (model-labelled). The user renamed a directory and created another at its path. The job's `rename` from the first into the second got `ENOENT`.

The cause is not traced. The job's inode for the path may follow the host's rename during the call. Not tried.

Test: `test/regression/reports/rename-from-rotated-directory-fails`, an expected failure.

# edited-hard-link-is-split

**Open.** Found by an independent test of the fixes (model-labelled). A job read one name of a file, the user appended to it, and the job overwrote the other name. The first name kept the old contents, without a warning.

Cause, by reading: the key of a hard link includes the size and time, so the second name gets an inode of its own. Not tried.

Test: `test/regression/reports/edited-hard-link-is-split`, an expected failure.

# Array tasks each created their own database

Found by an independent test of the fixes (model-labelled). They took turns, and all but one failed with a conflict.

Cause: the empty file from `O_CREAT` counted as an unpublished change, so the lock did not move it to the published file.

Fix: such a file moves too.

Test: `test/regression/reports/tasks-cannot-create-one-database` and `TestLockedFileMayBeNewOrEmptied`.

Cost: none.

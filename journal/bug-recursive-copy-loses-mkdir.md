# `cp -r` failed in array tasks

Found by an independent test of the fixes (model-labelled). It got `EEXIST` for a subdirectory.

Cause: `cp` tests only the top directory, and another task had the [claim](claims.md) for the next.

Fix: the copying programs take no claim.

Test: `test/regression/reports/recursive-copy-loses-mkdir` and `TestCopiesAndMkdirWithParentsNeedNoClaim`.

Cost: none.

# Two jobs won one `O_EXCL` file in a tested directory

Found by an independent test of the fixes of live bases (model-labelled). It was a regression of [the conflict of equal markers](bug-marker-test-disables-mkdir-claim.md), for files above 32 bytes.

Cause: one flag stood for both `O_EXCL` and a marker.

Fix: each has its own.

Test: `test/regression/reports/tested-directory-disables-exclusive-create`.

Cost: none.

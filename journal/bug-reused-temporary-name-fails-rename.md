# A job could not rename its own temporary file

Found by an independent test of the fixes of live bases (model-labelled). Another job had renamed one of the same name before. It was a regression of [the claims for a job's own entries](bug-own-queue-item-has-no-claim.md).

Cause: a file that was only open in a snapshot took a claim, although no publication writes it.

Fix: it must have been complete in one.

Test: `test/regression/reports/reused-temporary-name-fails-rename` and `TestRenameOfATemporaryFileThatWasOpenInASnapshotNeedsNoClaim`.

Cost: none.

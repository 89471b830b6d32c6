# restore-finish-deletes-input-of-absent-job

Found by an independent test of the operator's tools (model-labelled). A job whose record was on hosts that were down survived `gang restore --finish`, but its shared input did not, so it failed.

Cause: a shared input expired as soon as no known job named it.

Fix: a shared input that has been through a restore stays for the 7 days in which an unknown job can return.

Tests: `TestFinishedRestoreKeepsTheSharedInputOfAnUnknownJob`, `test/regression/operator/restore-finish-deletes-input-of-absent-job`.

Cost: in that week, removing the last job of such an input does not free its space.

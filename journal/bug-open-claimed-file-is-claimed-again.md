# A second job won the rename of an open file

Found by an independent test of the fixes (model-labelled). The first kept the item open under its new name.

Cause: the old name then stays, but the publication ended the [claim](claims.md).

Fix: a publication that leaves the old name extends its claim.

Test: `test/regression/reports/open-claimed-file-is-claimed-again` and `TestClaimOfARenameOutlastsAPartialPublicationAndNoneOutlastsAResume`.

Cost: until then no other job can rename a new file at that path.

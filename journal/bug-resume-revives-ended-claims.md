# A resume revived ended claims

Found by an independent test of the fixes (model-labelled). Another job got `EEXIST` for a lock directory that nobody had.

Cause: a [claim](claims.md) ends at a published sequence, which a resume resets.

Fix: a claim has the job's requeue time, and ends when that changes, unless it is a held lock.

Test: `test/regression/reports/resume-revives-ended-claims` and `TestClaimOfARenameOutlastsAPartialPublicationAndNoneOutlastsAResume`.

Cost: none.

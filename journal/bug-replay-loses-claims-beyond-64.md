# A replay won only 64 of its directories again

Found by an independent test of [claims](claims.md) (model-labelled). The other 36 had no winner, and both jobs succeeded.

Cause: the leader listed the claims of the job's record, not those of its table.

Fix: it indexes the table by job, and lists up to 65,536.

Test: `test/regression/reports/replay-loses-claims-beyond-64` and `TestJobLearnsOfMoreClaimsThanItsRecordKeeps`.

Cost: a second map entry for each claim.

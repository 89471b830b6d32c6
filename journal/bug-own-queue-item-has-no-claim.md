# The task that filled a queue took its items without claims

Found by an independent test of [claims](claims.md) (model-labelled). Items ran twice. For directories all jobs succeeded.

Cause: a rename of the job's own entry took a claim only for a file whose publication the server had learned of.

Fix: it takes one whenever a snapshot has had the entry at that path.

Test: `test/regression/reports/own-queue-item-has-no-claim`, `own-queue-directory-has-no-claim` and `TestRenameOfTheJobsOwnSavedEntryNeedsAClaim`.

Cost: a call to the leader for those renames.

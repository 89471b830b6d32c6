# Array tasks all claimed the same work

Found by an independent test of users' reports (model-labelled). Three tasks each won the `mkdir` and the rename for every item. Updates under `flock` and SQLite's locks failed with conflicts.

Cause: a job decided atomic operations in its own state, which others saw only after a publication.

Fix: the leader grants [claims](claims.md).

Test: `array-tasks-claim-same-work`, `array-tasks-update-under-locks` and `array-tasks-create-one-directory` in `test/regression/reports`, `live_claims_test.go` and the leader's `claims_test.go`.

Cost: about 1 to 2 ms for each `mkdir`, rename of an existing file and first lock. Tasks that update a file under one lock now take turns.

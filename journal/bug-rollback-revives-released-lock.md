# A crash failed a job that had released its lock

Found by an independent test of [claims](claims.md) (model-labelled). Its checkpoint had the lock, which another job had taken since.

Cause: a claim under which nothing had changed ended at the unlock.

Fix: a snapshot under a lock counts as a change, so the claim lasts until a later checkpoint is published.

Test: `test/regression/reports/rollback-revives-released-lock`.

Cost: one more checkpoint for such a lock.

# leaderless-lock-repeats-id

**Open.** Found by [the closing check](closing-check.md) (model-labelled). While the managers were paused for 16 s, two jobs each took an `flock`, and appended the same ID. Both succeeded. Where they rewrote a counter instead, a conflict was reported.

Cause: [after 10 s without a leader](claims.md#without-a-leader), a lock is granted without a claim, so that ranks run on without the managers. An append is no conflict.

Examined on paper: a lock could wait for the leader. HDF5 locks each file that it creates, so most models would then stand still in every outage of the managers, also with no second job. A conflict for an append under such a lock was not tried.

Test: `test/regression/reports/leaderless-lock-repeats-id`, an expected failure. 2566f39d fails it even without the pause.

# signal-after-leader-change-is-replayed-late

Found by an independent test of the core (model-labelled). One machine with the leader and a job's agent hung. The next leader dated a signal by wall time, so the replay got it 20 s late, in a step without a handler.

Cause: the bound for a silent host applied only to a job with a progress report, and a new leader has none.

Fix: the estimate from the checkpoint also ends where the job's host was last reached.

Tests: `TestNewLeaderDoesNotDateASignalByTheSilenceOfTheJobsHost`, and `test/regression/core/signal-after-leader-change-is-replayed-late`, which takes three minutes and so is not in CI.

Cost: none. The election's own duration still counts.

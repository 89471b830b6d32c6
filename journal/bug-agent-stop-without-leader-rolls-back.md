# agent-stop-without-leader-rolls-back

A known limit, which no test showed. After SIGTERM, an agent gave up its jobs after 8 s without a leader, or after a minute of failed saves.

Cause: Both limits were shorter than ordinary faults, such as the restart of a single manager.

Fix: Only `stop_timeout` gives up an MPI job. A batch job, whose state may never be savable, still gets a minute of attempts.

Test: test/regression/operator/agent-stop-without-leader-rolls-back, and `TestStopFallsBackFromAMoveToCutsUntilOneCommits`, which replaces the test of the minute.

Cost: An agent with jobs whose managers were stopped first now takes `stop_timeout` to stop, unless it gets SIGINT.

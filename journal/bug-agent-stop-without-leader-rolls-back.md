# agent-stop-without-leader-rolls-back

A known limit, which no test showed. After SIGTERM, an agent gave up its jobs after 8 s without a leader, or after a minute of failed saves.

Cause: Both limits were shorter than ordinary faults, such as the restart of a single manager.

Fix: Failed saves give up an MPI job only at `stop_timeout`, and absent managers after a minute. A batch job, whose state may never be savable, still gets a minute of attempts.

The first fix waited for the managers until `stop_timeout` too. The reboot of `test/qemu/check-package` then took 10 minutes, because systemd stops a machine's manager and agents together.
`After=gang-manager.service` would order them, but a manager without a quorum is not ready until hosts confirm its disk, and their agents would wait for it.

Test: test/regression/operator/agent-stop-without-leader-rolls-back, and `TestStopFallsBackFromAMoveToCutsUntilOneCommits`, which replaces the test of the minute. `TestStoppingAgentWaitsAMinuteForAbsentManagers` bounds the wait.

Cost: An agent with jobs whose managers were stopped first now takes a minute to stop, unless it gets SIGINT.

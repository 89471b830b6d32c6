# paused-agent-exceeds-interval

Found by an independent test of earlier leads (model-labelled). The rank of a paused agent ran for 36 s with an interval of 10 s.

Cause: only the agent froze its ranks.

Fix: a watchdog process for each job and host gets the deadline of the hold clock. When it passes, the watchdog stops all threads with ptrace, and
continues their system calls as a freeze does. It detaches when the agent needs to trace them. `SIGSTOP` was rejected because programs observe it, and
the cgroup freezer because a host may lack it. The reproducer now loses 9.6 s.

Tests: `test/regression/leads/paused-agent-exceeds-interval`, `TestWatchdogStopsGuestInvisibly`.

Cost: one idle process for each job on each host with ranks. A watchdog that is killed is not replaced before the next restart of the job.

# An outage counted toward the time limit

Found by an independent test of the core (model-labelled). A job that had run for 2 of its 30 s failed with 124 after its coordinator's host had been silent for 35 s.

Cause: the leader counted its own uptime, less the time between two reports of a hold or an outage. A silent coordinator sends none, and a new leader added the time since the last save.

Fix: the running time is the coordinator's reading of [the clock of running time](one-clock-of-running-time.md). The leader estimates at most 1 s beyond it.

Test: `test/regression/core/outage-counts-as-running-time`, also with `FAILOVER=1`, and `run_time_test.go` in `internal/control/leader`.

Cost: the pauses of cuts and moves, and work that a rollback discards, no longer count. So a job can keep its slots for longer than before.

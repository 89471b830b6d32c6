# An outage used up a step's time limit

Found by an independent test of the core (model-labelled). An outage of 17 s ended a step with `srun --time 0:15` that had run for 3 s.

Cause: the launcher used the guest's monotonic clock.

Fix: it uses [the clock of running time](one-clock-of-running-time.md), as do the timeouts of the other launchers.

Test: `test/regression/core/outage-uses-up-step-time-limit`.

Cost: a launcher with a time limit wakes once a second. The limit omits up to a minute of waits for the job directory.

# Two signals merged while a rank waited for a silent host

Found by an independent test of the core (model-labelled). A rank whose read waited for a silent host got one of two confirmed signals.

Cause: the first stayed pending, and the agent sent the second after 1 s of wall time.

Fix: that second counts on [the clock of running time](one-clock-of-running-time.md). The check covers all of the rank's descendants, not only its main process.

Test: `test/regression/core/signals-merge-in-outage`, and the test of `internal/host/signalpacing`.

Cost: a descendant that blocks a signal delays each equal one by 1 s.

# quarantine-blocks-restart-on-last-host

Found by an independent test of the core (model-labelled). With one of three hosts quarantined and another lost, a job did not restart on the third.

Cause: The two hosts that checkpoints need were counted among those that get ranks, although a cut sends copies to a quarantined host if it must.

Fix: Every live host with a working disk counts, and for a restart also one that drains. `usable_hosts.go` has the rule.

Tests: test/regression/core/quarantine-blocks-restart-on-last-host, and `TestRestartCountsAHostThatTakesOnlyCopies`.

Cost: The second copies are then on a host that has failed its health check, or whose drain they delay.

# stop-in-network-outage-loses-work

Found by an independent test of the operator's tools (model-labelled). An agent got `SIGTERM` in a short outage of the manager's link, and reconnected before the others. The leader let it stop at once, and its batch job failed.

Cause: a stop needs no permission if fewer than two hosts are up, and hosts that were only suspected counted as not up.

Fix: only hosts that are down do.

Tests: `TestStopWaitsForHostsThatAreOnlySuspected`, `test/regression/operator/stop-in-network-outage-loses-work`.

Cost: if all other hosts have lost their power, an agent with jobs waits for their eviction before it stops.

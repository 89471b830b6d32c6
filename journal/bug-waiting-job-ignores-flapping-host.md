# waiting-job-ignores-flapping-host

Found by an independent test of the core (model-labelled). A job waited five minutes for a silent host, while the only spare host was quarantined for flapping.

Cause: Only unplaced jobs could end a quarantine, and hosts were tried one at a time.

Fix: A waiting job has [the rights of a recovery](rights-of-a-recovery.md). It gets a set of hosts from which none can be left out, and its reason names a quarantined host.

Tests: test/regression/core/waiting-job-ignores-flapping-host, and `TestWaitingJobGetsAsManyFlappingHostsAsItNeeds`.

Cost: A short outage on a full cluster can release a flapping host.

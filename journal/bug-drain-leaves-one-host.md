# drain-leaves-one-host

Found by an independent test of administration (model-labelled). With one of three hosts down, a drain of another was accepted, and could not complete.

Cause: Every host that was not draining counted as remaining.

Fix: A host that is absent, quarantined, stopping or scheduled to drain does not count. The check also covers a host without copies, which may be the only one that can take some.

Tests: test/regression/administration/drain-leaves-one-host, and `TestDrainReliesOnlyOnHostsThatStayInService`. `operator/drain-waits-without-reason` needed such a drain to be accepted, and now schedules it before the third host stops.

Cost: Drains that are scheduled one after the other must together leave two hosts, because a drain has no end time.

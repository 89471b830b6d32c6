# An outage used up the grace period

Found by an independent test of the core (model-labelled). An outage of 33 s after `SIGTERM` left the restart files missing, and the job's reason did not say so.

Cause: the hosts, the coordinator and the VM's init counted the 30 s as wall time.

Fix: all three use [the clock of running time](one-clock-of-running-time.md).

Test: `test/regression/core/outage-uses-up-grace-period`.

Cost: the grace period omits up to a minute of waits for the job directory. A host that is cut off leaves its ranks running until it hears of the job's end.

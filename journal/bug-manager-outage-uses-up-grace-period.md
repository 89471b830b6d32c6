# manager-outage-uses-up-grace-period

Found by an independent test (model-labelled), with `slow-publication-uses-up-grace-period` and `slow-save-defeats-requeue-at-warning`. A script's `sbatch` or `scontrol requeue` waited for
the leader, a publication or a checkpoint. The time limit or the end of the grace period killed it meanwhile, so the chain ended.

Cause: the job's clock counted those waits, which Slurm does not have.

Fix: the coordinator's host reports a job call or an outbound message that has waited for 1 s, and [the clock](one-clock-of-running-time.md) stands still meanwhile. Every timer follows from that.

A job may make calls all the time while its ranks compute, so the clock omits at most 15 minutes: once for each incarnation, again from the warning of `--signal`, and again in the grace period.
It keeps running while an open file blocks the publication, which waits for that clock. Deferring only the kill while a call is open was rejected: a requeue is several calls, and the limit would fall between them.

Tests: those three scripts in `test/regression/workflows`, and `testdata/unpaused` of the coordinator.

Cost: a job can compute for longer than its limit, and a cancellation that is not forced can take 15 minutes longer. `Elapsed` omits the waits. The first second of each call still counts.

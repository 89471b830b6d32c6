# An outage of the managers used up the lead time of a warning

Found by an independent test of the core (model-labelled), also in 2566f39d. The next leader sent the warning and `SIGTERM` together, and the script wrote no restart file.

Cause: only the leader sends the warning, and the job's clock runs without it.

Fix: when a report shows that the job has run unobserved, the part of that time within the lead time extends the limit. That also covers a warning that was stored just before a partition.
A warning from the coordinator's own clock would need the leader's sequence number, so that a rollback repeats it.

Test: `test/regression/core/leader-outage-skips-warning-time`, `TestLeadTimePassesOnlyWhileTheJobIsReported`.

Cost: after such an outage, or a change of the leader within the lead time, a job can run for up to one lead time more than it would have.

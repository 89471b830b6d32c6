# A stopped agent's time counted as a straggler's

Found by a review of the dashboard (model-labelled). The coordinator's agent was stopped for 8 s. The job had no incident, and 7.9 s counted as `straggler`. With a second host, the outage began and ended within a second.

Cause: the coordinator judges silence by its own uptime, so it saw none. The ledger got 8 s of quiet time with few calls.

Fix: a gap of 1 s between two of its events is an outage, whose loss is measured by the calls that the ranks made meanwhile. From 3 s on it has events with the times of the gap. An outage for the links that other hosts have lost in it continues the same one.

Test: `test/regression/noise/stopped-agent-counts-as-straggler`, `TestStoppedCoordinatorReportsOneOutage` and `TestOutageOfTheCoordinatorLosesOnlyWhatTheRanksDidNotCompute`.

Cost: `outage_ended` comes 1.5 s after such a gap. `gang_job_outages_total` counts these outages too.

# A confirmed signal reached no rank

Found by an independent test of the core (model-labelled), also in 2566f39d. While the coordinator's host had lost only the managers, `gang signal` succeeded. The ranks ended 5 s later without it, and the job succeeded.

Cause: the leader confirms a signal once it is stored, and only a replay looked for missed signals.

Fix: the plan for the output has the record's signals. If the ranks succeeded without one that was sent over 2 s before their end, the job restarts and gets it. A job that cannot restart records `signal_missed`.
A command that waits for the coordinator would have blocked for the whole partition.

Test: `test/regression/core/confirmed-signal-is-never-delivered`, `TestSignalThatTheCoordinatorLackedRestartsTheJob`.

Cost: that replay. The leader assumes that the ranks have run since their last report while their host is reached, so it does not notice a miss if they were paused for most of the partition.

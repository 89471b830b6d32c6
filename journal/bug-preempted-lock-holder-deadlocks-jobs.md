# A preempted holder and its preemptor deadlocked

Found by an independent test of [claims](claims.md) (model-labelled). Both took one lock.

Cause: a suspended job kept its locks, and a preempted one has that state.

Fix: a preempted job loses them after 15 s, like any that waits for hosts.

Test: `test/regression/reports/preempted-lock-holder-deadlocks-jobs`.

Cost: none.

# A restored job ignored its begin time

Found by an independent test of the operator's tools (model-labelled). It started as soon as it was resumed.

Cause: a restore gives each job an incarnation, which the queue took for "has started".

Fix: the queue tests the start time.

Test: `test/regression/administration/restore-ignores-begin-time`.

Cost: none.

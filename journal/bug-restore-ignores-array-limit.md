# A restored array ignored its limit

Found by an independent test of the operator's tools (model-labelled). All its tasks ran together.

Cause: a restore gives each job an incarnation, which the queue took for "has started".

Fix: the queue tests the start time.

Test: `test/regression/administration/restore-ignores-array-limit`.

Cost: none.

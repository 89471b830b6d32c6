# A requeue revived canceled dependents

Found by an independent test of Slurm's commands and workflows (model-labelled). A successor that the user had submitted again ran twice.

Cause: the dependencies of ended jobs were redirected to the new run too.

Fix: only jobs that still wait are redirected.

Test: `test/regression/workflows/requeue-revives-canceled-dependent`, and `TestRequeueDoesNotReviveACanceledDependent`.

Cost: none.

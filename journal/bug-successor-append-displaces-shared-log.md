# A successor's append replaced a shared log

Found by an independent test of shared directories (model-labelled). An unrelated job's line ended in `NAME.replaced`.

Cause: the successor had inherited the log as an uploaded file.

Fix: a successor with a live base starts only once the output is written, and then reads the base; see [ended jobs](ended-jobs.md).

Test: `test/regression/files/successor-append-displaces-shared-log`, and `TestSuccessorWithALiveBaseWaitsForTheOutput`.

Cost: one delivery for each link of a chain.

# A successor read one of three predecessors' appended lines

Found by an independent test of shared directories (model-labelled). All jobs exited with 0.

Cause: it inherited one predecessor's private copy, because its input was composed before the outputs were written.

Fix: a successor with a live base starts only once the output is written, and then reads the base; see [ended jobs](ended-jobs.md).

Test: `test/regression/files/successor-misses-appended-lines`, and `TestSuccessorWithALiveBaseWaitsForTheOutput`.

Cost: one delivery for each link of a chain.

# A chain passed on a stale file of its first job

Found by an independent test of shared directories (model-labelled). The third job missed a correction that was made while the second ran.

Cause: a queued successor always started before its predecessor's output was written, and so inherited all that this had inherited.

Fix: a successor with a live base starts only once the output is written, and then reads the base; see [ended jobs](ended-jobs.md).

Test: `test/regression/files/chain-keeps-stale-ancestor-file`, and `TestSuccessorWithALiveBaseWaitsForTheOutput`.

Cost: one delivery for each link of a chain.

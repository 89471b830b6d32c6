# A batch job that had been checkpointed expired with its unfetched output

Found by an independent test of the operator's tools (model-labelled). It had been drained or suspended after its last write.

Cause: a job counted as having changed nothing if its last directory equaled the retained checkpoint's, which is the input only until the first checkpoint.

Fix: only the input counts.

Test: `test/regression/operator/drained-batch-job-loses-unfetched-output`.

Cost: none.

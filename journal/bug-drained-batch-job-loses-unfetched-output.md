# A batch job that had been checkpointed expired with its unfetched output

Found by an independent test of the operator's tools (model-labelled). It had been drained or suspended after its last write.

Cause: a job counted as having changed nothing if its last directory equaled the retained checkpoint's, which is the input only until the first checkpoint.

Fix: only the input counts.

Test: `TestBatchOutputThatEqualsALaterCheckpointIsKeptUntilFetched`. The reproducer on a real cluster passes too. It needs 1,000 jobs, under which a manager on an overloaded disk lost its leadership in 2 of 6 runs, so it is not in the suite.

Cost: none.

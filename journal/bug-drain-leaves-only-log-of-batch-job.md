# A drain left the only log of a batch job on its host

Found by an independent test of the operator's tools (model-labelled). The log of a batch job that had failed with its agent was gone once that host was retired.

Cause: such a log is a file on the host and no image, so nothing copied it, and the drain did not know of it.

Fix: once the job has ended and its host is up, the leader has that host save the log as an image of the job's input. Repairs and drains then treat it like any other, so it also survives the host's failure.
A drain waits for that. A resume drops the image, because the job starts over. Logs that earlier releases have left are saved in the same way after the upgrade.

Tests: `TestDrainMovesTheLogOfAFailedBatchJob`, `TestDrainEndsIfTheHostHasNoLog`, `TestImageOfAnArchivedLogOmitsAnIncompleteRecord`, `test/regression/operator/drain-leaves-only-log-of-batch-job`.

Cost: two more copies of such a log until the job expires. A host that is down or has a faulty disk is drained without it.

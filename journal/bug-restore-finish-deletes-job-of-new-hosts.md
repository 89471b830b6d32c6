# restore-finish-deletes-job-of-new-hosts

Found by an independent test of the operator's tools (model-labelled). A job's record was only on two hosts that had joined after the backup and were down. `gang restore --finish` removed the job, and those hosts deleted it when they returned.

Cause: the finish recorded the removal of each unknown job unless a host was down. Restored managers do not know the hosts that joined after their backup.

Fix: the finish records no removal, so hosts always keep an unknown job for 7 days.

Tests: `TestFinishedRestoreKeepsAnUnknownJobAlthoughNoKnownHostIsDown`, `test/regression/operator/restore-finish-deletes-job-of-new-hosts`.

Cost: the data of a job that never had a record on a host, such as an upload in progress, also stays until a leader has led for 7 days.

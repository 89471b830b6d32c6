# After a restart, an open file no longer followed the updates under its lock

Found by an independent test of shared directories (model-labelled). After a preemption, a second process opened a file that the first kept open and had locked before. The first then read an old version under its lock, and its updates went to `NAME.job-output`. 54c180b9 passed.

Cause: an open rejoins two versions only if the job has locked the older one, and only the server's memory knew that.

Fix: the image lists those inodes. An image of an earlier release lists none, so such a job has the bug until its next lock of the file.

Test: `test/regression/reports/restore-splits-locked-file` and `TestOpenRejoinsAFileThatWasLockedBeforeARestart`.

Cost: up to 10 bytes in each checkpoint for each such open file.

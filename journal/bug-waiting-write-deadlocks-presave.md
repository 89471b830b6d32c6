# waiting-write-deadlocks-presave

Found by an independent test of recovery (model-labelled), as a regression of [an earlier fix](bug-growing-files-restart-job-in-save.md). With no fault, all ranks stood still for 4 minutes and then rolled back.

Cause: A presave took the reserve, a write waited for the commit, and the cut's pause waited for that write.

Fix: No write waits while an action of its job waits for the host's ranks. It goes ahead instead, into the space that the store leaves to running jobs.

Test: test/regression/limits/waiting-write-deadlocks-presave.

Cost: A pause can take 0.1 s longer. A single write that exceeds that space during a pause still restarts the job.

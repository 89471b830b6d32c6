# An output waited without a reason

Found by an independent test of the system's limits (model-labelled). A job whose output fitted on no second host stayed `running`, with no reason or event.

Cause: the leader was told of the full disk, and showed nothing.

Fix: it sets the job's reason when a save has found a disk full, or no host can replace a replica, until the next commit. The job still waits without a limit, because an end would lose its output.

Tests: `test/regression/limits/output-waits-without-reason`, `TestReplacementsShareTheRoomOfADisk`.

Cost: none.

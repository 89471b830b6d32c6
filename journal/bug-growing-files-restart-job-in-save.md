# growing-files-restart-job-in-save

A known limit of [an earlier fix](bug-save-takes-reserve-of-own-job.md). A job restarted without a fault if its files grew by an eighth of the reserve while a save had taken it.

Cause: The guard refused the write, although the commit was about to free the space.

Fix: The store estimates what the open saves will free, as the bytes that they have written. If that suffices, a write to a host's volume waits.

Test: test/regression/limits/growing-files-restart-job-in-save.

Cost: The writer stands still until the commit. If the estimate is wrong, the restart comes up to 4 minutes later than it did. The log, and writes that go to the coordinator's host, do not wait, because they hold locks that the save needs.

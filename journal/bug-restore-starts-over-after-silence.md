# restore-starts-over-after-silence

Found by a review of the code (model-labelled). A silence of 3 s discarded a restore, which takes up to 178 s at full size, and counted toward the 12 restarts.

Cause: The coordinator took a job whose ranks had not run for one with nothing to lose.

Fix: A restore reports an outage like a running job. The leader waits for as long as the restore has taken plus the failure timeout, within the eviction timeout.

Test: The coordinator's `testdata/liveness`, and `TestRestoreWaitsForASilentHostAsLongAsItHasTaken`.

Cost: A host that fails silently during a restore delays the job by that wait.

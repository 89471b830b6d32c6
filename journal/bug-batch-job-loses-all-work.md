# A host failure cost a batch job all its work

Known from the documented limits. A batch job took a checkpoint only on demand, so `--requeue` usually restarted it from its input.

| Option | Verdict |
|---|---|
| The interval and the hold of an MPI job | State that cannot be saved, or a lack of replica hosts, would stop a job that runs today |
| Restart every batch job | Without `--requeue`, a job is promised to run at most once, and its messages do not wait for a restorable checkpoint |
| A due time in the schedule of cuts | A cut that keeps failing falls back to the directory alone, which replaces the checkpoint that a restart needs |
| **A request for a checkpoint every 9 minutes, with `--requeue`** | Chosen. Short jobs pay nothing, and a request that fails is dropped |

Not fixed: a job without `--requeue` still fails with its host, and one whose state cannot be saved still loses everything.

Test: `TestBatchJobThatRestartsSavesPeriodically`.

Cost: a long job with `--requeue` is paused every 9 minutes, and its memory takes disk space on two hosts.

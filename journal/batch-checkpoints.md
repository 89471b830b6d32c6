# A host failure costs a batch job all its work

Known from the documented limits. A batch job takes a checkpoint only on demand, so `--requeue` usually restarts it from its input.

| Option | Verdict |
|---|---|
| The interval and the hold of an MPI job | State that cannot be saved, or a lack of replica hosts, would stop a job that runs today |
| Restart every batch job | Without `--requeue`, a job is promised to run at most once, and its messages do not wait for a restorable checkpoint |
| A due time in the schedule of cuts | A cut that keeps failing falls back to the directory alone, which replaces the checkpoint that a restart needs |
| A request for a checkpoint every 9 minutes, with `--requeue` | Built in 9c0191ef, and undone |

An independent test of that option (model-labelled) ran a job with one long outbound connection, as a download has. After a crash it used to start over and succeed. From the periodic
checkpoint it got a reset and failed, and so did every `gang resume`. That is worse than lost time.

Left to try: a periodic cut that a host refuses at the freeze while the job has an outbound connection.

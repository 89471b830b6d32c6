# A resume undid files that consumers had seen

Found by the audit of promises (K2). There are three cases.

| Case | Cause | Fix | Test in `test/regression/files` |
|---|---|---|---|
| A batch job with `--publish` is canceled or reaches its time limit | It took no checkpoint, so it started over or went back to its last one | It takes the cut before `SIGTERM`, as an MPI job does | `resumed-batch-job-undoes-products` |
| A script tolerates a task's failure or a memory kill, publishes, and fails later | The default checkpoint precedes that failure, by hours perhaps | If a later publication wrote a file other than a log, the resume needs `--before-failure` or `--newest` | `resume-before-failure-undoes-products`, and `TestDefaultResumeDoesNotUndoFilesPublishedAfterATaskFailure` |
| The output of the ended run has files from after its last checkpoint | A resume must replay from that checkpoint | None | `resume-undoes-output-of-failed-run`, an expected failure |

## Choices

- A batch job that may connect to the outside takes the cut only with `--requeue`. A restore resets its connections, which made [periodic checkpoints](batch-checkpoints.md) worse than starting over.
- One that publishes only through its messages takes none, so the fault checker keeps its exemption for that job (K89).
- A fault after that cut does not repeat a batch job's stop, because it would run the handler of a job twice that is promised to run once.
- Taking the newest checkpoint by default would also keep the files. But it drops the earlier checkpoint, and may only repeat the script's exit. `--before-stall` already refuses after a publication.
- Logs do not count, since nearly every failure prints a line. Nor do removals.
- For the third case, no state of the ranks goes with the output. Withholding it would hide the files that explain a failure, and keeping it would show a replay its own future. Both were only reasoned.

Costs: such a batch job ends one save later, and keeps a checkpoint. After a time limit, its resume needs a higher `--time-limit`, as that of an MPI job does, where it used to start over.

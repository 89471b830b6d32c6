# A model below `timeout` got no SIGTERM

Found by an independent test of workflows (model-labelled). It was killed 30 s after a cancellation, and wrote no restart file.

Cause: only the first process group of the script and of each task got the signal.

Fix: [each process gets the signal directly](signals-in-job-scripts.md). The servers also wait for the processes of a wrapper that `SIGTERM` has ended, which they had killed within 1 s.

Test: `test/regression/workflows/model-below-timeout-gets-no-sigterm`, and `SignalsReachEachProcess` in `test/steps`.

Cost: a daemon of the script now gets the job's signals too. One that ignores `SIGTERM` makes a cancellation take 30 s.

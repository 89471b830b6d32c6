# A background step missed SIGINT

Found by an independent test of workflows (model-labelled). `gang signal JOB INT` succeeded, and the task of `srun ./model &` got nothing.

Cause: the signal went through the launcher, which had inherited it as ignored.

Fix: [each process gets the signal directly](signals-in-job-scripts.md).

Test: `test/regression/workflows/background-step-misses-sigint`.

Cost: none.

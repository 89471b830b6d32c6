# A dependency on an array covered only its first tasks

Found by an independent test of Slurm's commands and workflows (model-labelled). Post-processing that the first task submitted ran after 22 to 50 of 200 members.

Cause: `sbatch` creates the tasks one by one, and the first ones started at once.

Fix: the first task carries the number of tasks, and the leader starts none before all are submitted. An array whose `sbatch` is silent for 5 minutes is canceled. Inside a job, those are minutes of that job's running time. One transaction for all tasks was rejected: each has an input to upload, and 1,000 records exceed etcd's limits.

Test: `TestNoTaskStartsBeforeItsArrayIsComplete`. The reproducer `workflows/dependency-on-array-misses-later-tasks` passes too, but runs too many jobs for the suite.

Cost: the first task starts when `sbatch` returns, not during it.

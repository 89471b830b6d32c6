# What the model test of workflows found

`TestRandomWorkflowsMatchTheModel` drives the leader through 120 random steps for each seed: submissions with dependencies, arrays, singletons and begin times; calls from inside jobs and their replays;
commits, written outputs, requeues, cancellations, resumes, removals and expiries; failovers, also in the middle of a requeue; and restores from an older backup.

A reference model knows each job's runs and whether their files are written. It judges every release, start, listed state and number, and that all jobs end. A restore must keep each field of a record that is not in `placementFields`, so a new field is checked by default.
The model takes the states of runs from the leader, so it does not judge a needless cancellation. It has one user, order-only dependencies and no host failures.

| Bug | First seed | Fix |
|---|---|---|
| A canceled job that was resumed after a requeue of its dependency waited for the replaced run. With `afterany` or `afternotok` it started while the new run was still running | 15 | A resume moves its dependencies to the newest runs |
| The same for a job that the resume of another dependency had queued again | 251 | The same |
| Once a middle run of a requeued job had expired, a dependency on an earlier run no longer reached the newest, and was met at once | 273 | A removal links the runs on both sides |
| A restore lost the record that a running job had made a call. A resume could then go back to before that call, and repeat it | 36 | That field and the IDs of cancellations now update the hosts' copies |
| A restore gave a replaced run yet another number | 0 | It takes the number in the host's record |

The test passed 1,500 seeds in 68 s on 4 shared CPUs; CI runs 40, and `-workflow-seeds` selects more. The rarer bugs have the tests `TestResumedDependentWaitsForTheNewestRun` and `TestDependencyReachesTheNewestRunAcrossARemovedOne`.
Without the two request fields that 2566f39d lacks, for whole arrays and cancellations, it compiles there and fails all 40 seeds: 31 at an array's start, and the others at requeues, singletons, listed states and restores. None of the five was shown on a real cluster.

Cost: one more copy of a job's record on two hosts for its first call after each checkpoint.

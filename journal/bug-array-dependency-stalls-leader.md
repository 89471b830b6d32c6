# array-dependency-stalls-leader

Found by an independent test (model-labelled). With 3,000 queued jobs, an array of 1,000 tasks with `afterok` on another such array kept the leader busy for seconds at a time, so a running job was held.

Cause: each task has 1,000 dependencies. A submission searched all jobs for each of them, twice because of a dry run, and every pass of the leader examined all million.

Fix: an ID is looked up directly, and a job with only order dependencies needs no dry run. Jobs with the same owner and dependencies share a key, and each pass and search examines one job for each key.
One stored dependency on a whole array would also shrink the records, but changes their format and every rule for requeues and removals.

| On 4 CPUs of a busy machine | Before | After |
|---|---|---|
| `BenchmarkChainOfArrays`: one submission and pass, with 3,000 jobs | 307 ms | 6.3 ms |
| `sbatch` of the dependent array, with 3,000 held jobs | Stopped after 100 s, at about 340 tasks | 20 s |
| A further array that depends on that one | Not run | 29 s |
| `sbatch` of the third array of held tasks | 8 s | 9 s |
| `sbatch` of one job, with 3,000 queued | 0.13 s | 0.09 s |

Tests: `TestPassExaminesEqualDependenciesOnce`. The original script passed once, and is not adopted because it takes 46 s.

Remains: each such task's record has 20 KB of dependencies, and a pass is linear in the number of jobs.

Cost: each save of a job with dependencies builds their key.

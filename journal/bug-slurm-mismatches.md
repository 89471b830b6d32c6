# Five answers differed from Slurm's

Found by a review against Slurm's manual (model-labelled), and by a test of `scancel` with 2,000 jobs. The expected values come from the manual, not from a run of Slurm.

| How it showed | Fix | Test |
|---|---|---|
| `SLURM_KILL_BAD_EXIT=1 sbatch` lost the setting, because every `SLURM_` variable was dropped | Only those that describe an allocation or a step are | `test/regression/workflows/explicit-thread-count-is-inherited` |
| `sbatch --wait` returned 143 for a canceled job and 124 at the time limit | It returns 1, also at the memory limit | `TestWaitReturnsOneForAJobThatASignalHasEnded` |
| `DerivedExitCode` was the script's code, so a failed step showed as `0:0` | No record has the steps' codes, so the field is refused | `sacct -o DerivedExitCode` in `slurm_test.go` |
| `sacct --state` tested the present state, and omitted jobs that had run in the window | The states follow from the times of the submission, the start and the end | `sacct -s R` in `slurm_test.go` |
| `scancel` reported a job as unknown that had expired since its listing | That counts as canceled | `TestCancellationOfAJobThatHasJustExpiredSucceeds` |

Cost: a format with `DerivedExitCode` is now an error. A job that was preempted or suspended counts as running for that time in a past window.

# The dashboard misled about Slurm jobs, stalls and outages

Found by an independent test of 2566f39d in a browser (model-labelled).

| How it showed | Cause, and fix |
|---|---|
| It advised plain `gang resume` for a deadlock, which continues it | The advice ignored the checkpoint from before the stall |
| The step chart and tile showed steady steps through a deadlock or outage | The detector keeps the time of the last steps. The coordinator now reports none while all ranks have waited for longer than a step, or a host is silent. `gang status`, `gang top` and the metric follow |
| A job of `sbatch` showed the internal wrapper as its command | Only `gang status` replaced it. Both now call `ListCommandWords` |
| The tasks of an array had no numbers, and a search for one found nothing | The view had neither the number nor the ID of `squeue` |
| `sbatch --hold` gave `suspended` without a reason, outside the queue, also in `gang jobs` | A hold is a suspension before the start. `DescribeReason` names it |
| A batch job's page had no work at risk, and a table of zeros | The page assumed that a batch job has the time account and no progress |
| A job that an outage paused was a green `running` | The view ignored the outage |
| At 1,280 pixels, the notes of hosts were cut off | Three columns gave way only below 1,200 pixels |
| Publications and repairs hid a job's restart | Only checkpoints counted as routine |

It also advised to resume the old run of a requeued job, and two copies then ran. The leader refuses that since [a requeue replaces its job](bug-requeue-breaks-gang-after-and-wait.md).

Tests: `internal/app/web/slurm_jobs_test.go`, `expectNoOverflow` at 1,280 pixels, `TestJobThatMakesNoStepReportsNoStepTime` and `TestNextRunTakesTheNumberAndDependentsOfItsJob`.

Cost: none.

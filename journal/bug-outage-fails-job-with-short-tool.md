# outage-fails-job-with-short-tool

Found by an independent test of the runtime (model-labelled). The managers were down until the job was held, and the hold stopped a tool of 10 s with inotify. The job failed when they returned.

Cause: a job without a checkpoint, or with an advanced cut, got [no replay](unsavable-state.md), because the state was assumed to have lasted all interval. No cut had been tried for most of it.

Fix: the job also replays if its ranks ran for over a quarter of the interval between two attempts, or were held at the first. A replay that has saved nothing is not repeated.

Test: `test/regression/programs/outage-fails-job-with-short-tool`.

Cost: one more replay before the failure, if the state does last.

# suspend-overrides-cancel

Found by an independent test of the fixes (model-labelled). A cancellation overtook a suspension's commit, and the job had no room elsewhere. It then stayed suspended, and `gang cancel` never returned.

Cause: a regression of 5b56eac0, since which such a job recovers to get its `SIGTERM`. The waiting `gang suspend` suspended it, and no timeout applies to a suspended job.

Fix: a job that waits to repeat its stop cannot be suspended.

Tests: `TestJobThatWaitsToRepeatItsStopIsNotSuspended`, `test/regression/operator/suspend-overrides-cancel`.

Cost: none.

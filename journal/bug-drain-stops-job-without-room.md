# drain-stops-job-without-room

Found by an independent test of the core (model-labelled). A drain without `--evict-after` left a job `recovering` without limit.

Cause: A handover checked that the job fits, and reserved nothing during its save.

Fix: It reserves its slots as a standby. If a failure, a recovery or a change of the leader takes them anyway, the leader refuses the commit and the job runs on. Moves leave the held slots of a recovering job alone.

Tests: test/regression/core/drain-stops-job-without-room, `TestHandoverKeepsItsSlots` and `TestHandoverThatHasLostItsSlotsLeavesTheJobRunning`.

Cost: The new slots are idle during the save. A refused commit wastes that save.

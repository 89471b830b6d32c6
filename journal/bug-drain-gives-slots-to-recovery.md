# drain-gives-slots-to-recovery

Found by an independent test of [the rights of a recovery](rights-of-a-recovery.md) (model-labelled); 2566f39d has it too. A job stopped for a drain's handover, an older job that waited to recover took its slots, and it stayed `recovering`.

Cause: The older job was tried first, also on the slots that other recovering jobs hold. Any restart, such as that for a reset stream, lost its slots in the same way.

Fix: Within one priority, every job is first tried without the others' held slots. A job that only waits for its back-off or for a host's answer keeps its slots.

Tests: test/regression/core/drain-gives-slots-to-recovery, and `TestBlockedRecoveryTakesNoSlotsOfAJobThatCanRestart`.

Cost: A job that needs another's held slots waits for that job's back-off, at most 5 s, or until its hosts have answered.

# blocked-recovery-prevents-preemption

Found by an independent test of the core (model-labelled). Two urgent jobs stayed `recovering`, although a job of a lower priority held a slot that one could use.

Cause: Only the first blocked recovery selected victims, also if it found none.

Fix: Each blocked recovery selects its own, by [the rights of a recovery](rights-of-a-recovery.md). It prefers jobs that are leaving already.

Tests: test/regression/core/blocked-recovery-prevents-preemption, and `TestRecoveryPreemptsBehindOneThatHasNoVictim`.

Cost: One search for each blocked job that outranks a running one.

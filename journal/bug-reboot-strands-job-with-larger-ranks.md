# reboot-strands-job-with-larger-ranks

Found by an independent test of the core (model-labelled). After a host's reboot, one of its two jobs stayed `recovering`, with enough CPUs free.

Cause: The other job had restarted in a part of its slot, and nothing undid that.

Fix: Ranks move live if that lets a blocked recovery fit: see [the rights of a recovery](rights-of-a-recovery.md).

Tests: test/regression/core/reboot-strands-job-with-larger-ranks, `TestRanksMoveToMakeRoomForARecovery` and `TestPlannedMovesFitInAnyOrderAndMakeRoom`.

Cost: A blackout for each moved rank.

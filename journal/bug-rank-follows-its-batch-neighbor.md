# A rank followed its harmful neighbor

Found by an independent test of noise remedies (model-labelled). Both moved to the one free host.

Cause: the leader chose the rank's destination without regard to the batch job's move, which took 45 s.

Fix: ranks avoid the destination of a harmful batch job of their host, during its move and for 5 s afterwards. A first version without those 5 s failed in its second run: the rank moved 80 ms after the batch job had arrived.

Test: `test/regression/noise/rank-follows-its-batch-neighbor`, `TestRankDoesNotFollowItsThrottledNeighbor`.

Cost: none. **The batch job's move is still slow.** Lifting its CPU limit during each freeze left 36 to 41 s and let it slow the rank again, so that was not kept. Its first scan took 18 s. By the code, a scan freezes the whole VM, here 128 busy threads on two CPUs, at least once for each of its 16 processes.

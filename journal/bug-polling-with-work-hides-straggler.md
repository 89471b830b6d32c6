# Work between tests hid a straggler

Found by an independent test of noise remedies and goodput (model-labelled). Ranks did 50 µs of work between calls of `MPI_Test`. One at half speed was never named.

Cause: a rank that waits in such a loop is outside MPI nearly all the time, so it counted as the one that sets the pace.

Fix: a rank's stall is the fall of its own progress since its loss began ([critical-ranks.md](critical-ranks.md)).

Test: `test/regression/noise/polling-with-work-hides-straggler`, `TestSlowedRankOfAnyShapeIsNamedAndMoved`, and the recordings `polling`, `server` and `idle-server` in `bench/episodes/testdata/shapes`.

Cost: none measured.

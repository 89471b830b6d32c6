# A serial phase hid a straggler

Found by an independent test of noise remedies and goodput (model-labelled). Rank 0 computed alone for 10 ms of a step of 50 ms. Noise on rank 1 made the job 20% slower, and nothing was named.

Cause: the detector subtracted the busiest quiet rank's share of time. Both ranks were busy for 50 of 60 ms, but not at the same time.

Fix: a rank's stall is the fall of its own progress since its loss began ([critical-ranks.md](critical-ranks.md)).

Test: `test/regression/noise/serial-phase-hides-straggler`, `TestSlowedRankOfAnyShapeIsNamedAndMoved`, and the recordings `serial-phase` and `long-serial-phase` in `bench/episodes/testdata/shapes`.

Cost: a rank without a quiet history can get a re-pin although it has slack.

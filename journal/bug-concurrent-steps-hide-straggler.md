# Another step hid a straggler

Found by an independent test of noise remedies and goodput (model-labelled). Of two steps that ran at once, one stayed at half speed with no event.

Cause: the other step's ranks never waited, so their busy share of 1 was subtracted from every loss. The job's mean pace also showed only a part of the loss, and of a remedy's gain.

Fix: a rank's stall is the fall of its own progress since its loss began ([critical-ranks.md](critical-ranks.md)). If much of the job keeps its pace, the straggler's own pace confirms the loss and judges the remedy.

Test: `test/regression/noise/concurrent-steps-hide-straggler`, `TestSlowedRankOfAnyShapeIsNamedAndMoved`, and the recordings `concurrent-steps` and `two-groups` in `bench/episodes/testdata/shapes`. `TestRemedyForOneOfManyGroupsIsEffective`.

Cost: the coordinator keeps up to 1 KB more for each rank.

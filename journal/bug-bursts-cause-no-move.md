# Repeated bursts caused no move

Found by an independent test of noise remedies (model-labelled). Bursts of 1.2 s in every 2.9 s cost a third of the speed, and the rank stayed.

Cause: each burst was an episode of its own, and ended before the wait of 1.2 s.

Fix: a host's confirmed episodes are added up while they cost 8% of the time. The next one moves the ranks at once.

Test: `test/regression/noise/bursts-cause-no-move`, `TestRepeatedBurstsMoveTheRank`.

Cost: such a move never counts as paid for, so bursts that follow the rank stay within the allowance of 0.5%.

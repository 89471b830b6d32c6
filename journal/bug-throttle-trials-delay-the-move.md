# Throttle trials delayed a cheap move

Found by an independent test of noise remedies (model-labelled). Six harmless batch jobs got 21 trials in 71 s before a move of 0.08 s.

Cause: a move was considered only when no suspect was left, and suspects returned before a round had ended.

Fix: after one trial without effect, a move that pays takes the place of the next trial once the episode has cost as much as that move.

Test: `test/regression/noise/throttle-trials-delay-the-move`, `TestThrottleTrialsEndOnceTheyHaveCostAsMuchAsAMove`.

Cost: the ranks may move although the second suspect was the cause. That costs at most what the trials have.

# collapse-discards-precopy

Found by an independent test of memory (model-labelled). An idle rank of 100 MiB was moved just after it had grown. The blackout took 8.3 s instead of 0.04 s.

Cause: the collapse into huge pages unprotects each chunk for a moment. A hash then restores it among the clean pages, but cannot vouch for a copy that was made from the running process meanwhile. So the collapse took its chunks from the feed,
and likewise from a presave and from prestaging.

Fix: the tracker ends the collapse of protected chunks while any of the three is in progress, and the agent repeats it later. A migration lasts from its first capture to the end of its operation.

Tests: `TestCollapseWaitsForTheEndOfALiveCopy`, `test/regression/memory/collapse-discards-precopy`.

Cost: a rank that stays after an aborted move gets its huge pages that much later.

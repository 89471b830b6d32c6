# A weak loss caused no move during a save

Found by an independent test of noise remedies (model-labelled). The brief's slowdown of 20% was named, and stayed until the save ended.

Cause: a loss below 20% of the time was taken for system work that the save displaces.

Fix: it counts once it has stayed on one host for 5 s. Displaced work changed its rank every few seconds in the traces of [real links](moves-over-real-links.md).

Test: `test/regression/noise/no-move-during-a-save`, `TestWeakNoiseMovesRanksDuringASaveOnceItHasLasted`, which replaces a test that required the bug.

Cost: a save that keeps delaying one host three times as much as the median one can now start a move that pays by the usual rule.

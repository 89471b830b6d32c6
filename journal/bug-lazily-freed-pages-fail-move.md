# lazily-freed-pages-fail-move

Found in a search for mistakes like [that of freed blocks](bug-move-keeps-freed-blocks.md). A rank kept releasing memory with `MADV_FREE`. In 3 of 4 runs one of its four moves failed, because the memory limit killed the destination's process.

Cause: such pages fill the source's limit, since Linux reclaims them only there. Only the last snapshot [dropped them](freed-pages.md). A pre-copy loaded them as ordinary pages.

Fix: a pre-copy leaves out the ranges that have been freed since the last reclaim. So that their other pages do not wait for the blackout, each round first reclaims in a short freeze, except in a direct move.
The reclaim alone would not do, because a rank can fill its limit again before the scan.

Tests: `TestPrecopyOmitsFreedPages`, `test/regression/memory/lazily-freed-pages-fail-move`.

Cost: one more freeze in each round, for a rank that has called `MADV_FREE` since the last.

# stale-huge-page-advice

Found by an independent test of memory (model-labelled). A rank freed an array with `MADV_HUGEPAGE` and allocated a table at those addresses. The restored table had the advice, and the rank was killed when it touched 4 MiB of it.

Cause: the cache of mapping flags does not see `munmap`, `mmap` or `mremap`, and it counted the advice as affecting only speed. It could lose `MADV_NOHUGEPAGE` in the same way, which takes memory under the mode `always`.

Fix: a process with `MADV_HUGEPAGE` has no cache. Each thread's stack has `MADV_NOHUGEPAGE` since Linux 6.7, so that advice keeps the cache, but only while its mappings have the same bounds and the process as many threads.

Tests: `TestHugePageAdviceFollowsUncountedChangesOfMappings`, `test/regression/memory/stale-huge-page-advice`.

Cost: each snapshot of a process with `MADV_HUGEPAGE` reads `smaps`, beside the copy of its pages. One that allocates such an array between any two snapshots did so already.

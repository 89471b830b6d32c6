# realloc-hides-neighbor-writes

Found by an independent test of memory (model-labelled). `realloc` moved a block away and, after a checkpoint, back. Later checkpoints and moves missed every write to a small array beside it, and the job exited with 0.

Cause: the returning block merged with its registered neighbors, and `mremap` ended the userfaultfd registration of the whole merged mapping. The neighbors' pages kept their protection bit, which a write to an
unregistered mapping leaves set. The tracker registered the mapping again and counted it as changed once, but no later scan found those pages written.

Fix: a registration first lists the pages of the unregistered mapping that have the bit, and clears it. That also covers the moved pages themselves before Linux 6.13. [Unseen writes](unseen-writes.md) lists the other ways.

Tests: `TestCapturesSeeWritesBesideAMappingThatHasMovedAndMerged`, `test/regression/memory/realloc-hides-neighbor-writes`.

Cost: one more scan of each mapping when it is registered.

# collapse-refills-freed-pages

Found in a stress test of moves near the memory limit. A rank kept 236 MiB in a ring of blocks of 1 MiB, and returned the oldest with `MADV_DONTNEED`. Its limit of 256 MiB killed it in 4 of 6 runs of 2566f39d, without any move or fault.

Cause: the agent's `MADV_COLLAPSE` followed a check that the chunk was full. Linux allocates the huge page in between, without the address space's lock, and then fills whatever the rank has freed meanwhile.

Fix: the agent collapses only mappings that are registered with the tracker's userfaultfd, and registers them first. Linux refuses a chunk with a missing page there, under the lock. No such check exists for `MADV_FREE`, so a pass
ends at the first chunk that the rank has freed in that way during its collapse. A freeze for each chunk was rejected: at about 2 ms each, it would stop a rank of 8 GiB for 8 s.

Test: `TestCollapseAllocatesNoPageThatIsFreedMeanwhile`. The ring then survived 12 of 12 runs. It races with the collapse, so it was not added.

Cost: up to two short freezes before a rank's first collapse, which do work that its next checkpoint would have done. A pass can still add one chunk for `MADV_FREE`, and one for each mapping that is replaced during its collapse.

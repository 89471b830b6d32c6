# shared-vm-killed-below-limit

Found by an independent test of memory (model-labelled). After a restart, two ranks of one VM with a shared window freed and allocated blocks of 1 MiB. The agent killed one at 84% of its limit.

Cause: the freed part of a huge page stays charged until reclaim splits the page. The agent counted it as unreclaimable, and with the restored window the sum exceeded the VM's limit.

Fix: the count omits those parts. They are what the LRU lists hold beyond the mapped anonymous pages and the page cache. Subtracting the mapped pages from the anonymous lists alone would be wrong with locked or lazily freed pages,
which are on other lists. The limits of batch jobs use the same count.

Tests: `TestFreedPartsOfHugePagesAreReclaimable`, `test/regression/memory/shared-vm-killed-below-limit`.

Cost: none. The same file is read.

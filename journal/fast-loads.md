# Fast loads

## Problem

A restore took 2 to 4 times as long as its link or disk, and a survivor 0.8 to 1.2 s for each GiB. The restored rank then ran on small pages. By the rooflines, a GiB costs one CPU
490 ms in faults of small pages, 170 ms in hashes and 150 to 250 ms in each copy. A survivor also read all its changed pages from the disk, and all others beyond the staging memory.

## Huge pages

One process fills 1 GiB of another with `process_vm_writev`, on a shared virtual machine. Times in ms, for runs that got recycled memory:

| Method | CPU time | Four threads | Freeing it |
|---|---|---|---|
| Small pages | 522-634 | 199-306 | 166-320 |
| Touch each chunk, `MADV_COLLAPSE`, then write | 243-469 | 330-583 | 6-12 |
| `MADV_HUGEPAGE` | 78-138 | 78-147 | 7-11 |

The collapse holds the address space's lock, so more threads gain nothing. The advice is fastest, but no call removes it, and a sparse write after `MADV_DONTNEED` or `realloc` would then take 2 MiB
of a rank's limit. `mremap` carries the flag along. `UFFDIO_MOVE` does not, and moves a huge page whole. So the load fills a temporary mapping with the advice, and the restorer moves its pages. Only chunks
that the image fills entirely take part, so the rank's size is unchanged. A chunk with a page of zeros, which is a hole, stays small. A failed move is loaded again the old way, as is everything before Linux 6.8.

The cost: a hypervisor that takes free memory back does so in large blocks. A huge page then often needs the host's fault, at 1.8 to 2.6 s for a GiB here, while a small one comes from fragments that
the guest has kept. On such a machine a small restore can be slower than before, and a large one pays that price either way.

## Survivors

| Option | Result |
|---|---|
| A successor that inherits the address space by `CLONE_VM` | Not built. It would inherit the seccomp filter and the user namespace too, and cannot enter the new sandbox |
| Move pages between the two processes | No call does. `UFFDIO_MOVE` works within one address space, and `vmsplice` copies on the way out |
| Changed pages from the staging memory of the last cut | Chosen. A free block keeps its contents, so it only has to remember its addresses. A later cut that did not commit overwrites them, and those pages come from the disk |
| Unchanged pages in temporary memory, which the predecessor frees in rounds of 128 MiB | Chosen. Without it, the cut's pages and the unchanged ones compete for the staging memory, and nine ranks of 8 GB read 36 GB either way. Each block is freed once it is read |
| Trust the dirty tracker, and skip the hash | Not built. The hash is the only reason that a wrong guess costs nothing but time, and it [now costs 65 ms](page-hash.md#a-faster-gmac) |

So a rollback is not in place: an unchanged page is copied three times and hashed once.

## What did not pay

**`O_DIRECT` reads** of large uncached ranges were built in 412e2910 and removed in 8373c705. 16 readers took these times for 1 GiB, in five alternating runs on a disk with 8 MiB of read-ahead:

| Reads | ms | CPU ms | MiB read |
|---|---|---|---|
| Buffered | 402-494 | 803-973 | 1,040 |
| Direct from 64 KiB | 510-1,435 | 784-1,010 | 1,133-1,162 |
| The same, with no read-ahead for nodes | 547-1,320 | 717-958 | 1,040 |

The guess was that the page cache costs most of a read, as it does of a write. But read-ahead uses large folios and keeps the disk's queue full, while each direct read first waits for its node.
A disk with the usual 128 KiB of read-ahead was not tried.

## Each change alone

A rank of 1 GiB with 40% dirty, on four CPUs of a machine with a load average of 60, in three alternating runs; ms. The drift exceeds the last gain.
The benchmark had been piped into `head`, which killed it before its clean-up, so idle clusters of earlier runs shared those CPUs. That also holds for the other figures from the loaded machine.

| After adding | `gang restart`, twice in a run | `gang resume` |
|---|---|---|
| Nothing | 1,272, 1,844, 1,179; 1,416, 1,221, 1,200 | 4,025, 1,085, 1,695 |
| Huge pages | 1,354, 1,212, 1,554; 4,789, 689, 916 | 768, 749, 715 |
| Direct reads | 5,458, 1,773, 2,084; 3,247, 908, 1,143 | 2,706, 1,178, 1,112 |
| Staging and temporary memory | 776, 1,772, 2,090; 800, 689, 760 | 1,255, 1,593, 1,385 |
| The faster hash | 1,900, 1,377, 618; 1,153, 688, 638 | 1,802, 1,190, 838 |

## Nodes ahead of the load

In samples of a download's 16 readers, 40% waited for a node, because each read of 512 KiB fetched and stored its own. One more reader now walks the tree in batches of 64. On the loaded machine
that gained nothing: 3.2, 2.7, 3.7 s against 3.0, 2.0, 3.2 for 1 GiB. On one with 32 idle CPUs, a recovery of 2 GiB took 2.38, 2.61, 2.38 s against 2.54, 2.90, 2.81. The runs with the walk had
only that case, and so a younger image, which may explain a part of the gain.

## What is missed

[The figures](../docs/performance.md#recovery) are 0.38 to 0.62 s for each GiB of a survivor on four CPUs, against a target of 0.2. A third of that keeps the pages and reaps the VM, and the load does not overlap it, because
the slot holds one VM. By the rooflines, the three copies, the hash and the cleared page take about 0.4 CPU s for a GiB, or 0.1 s on four CPUs. In a profile on the loaded machine, 44% of the samples cleared new huge pages,
mostly in the hypervisor's faults, and 7% hashed with the old code. The idle machine was not profiled. Reaching the target needs the process itself, and so a sandbox, mount and listener that outlive an incarnation.

A resume from the disk did not get faster: it is near the disk's 0.45 s for a GiB, plus the start. A spare that has fetched the image still loads it only after the eviction.
A third of a download's readers waited for the lock around the write to the page cache; writing behind the load was not tried.

# Ways in which a page can change unseen

## Problem

A capture skips a page that is populated, lies in a mapping that the tracker has registered, and has its userfaultfd protection bit. [Two](bug-realloc-hides-neighbor-writes.md) [bugs](bug-move-loses-asynchronous-read.md) broke that
rule, and earlier seeded tests had found neither. A page can fool it in only three ways: its contents change without a fault, a fault leaves the bit set, or someone other than the tracker sets the bit.

## Sources

| Linux | What was done |
|---|---|
| 6.1 | Its source has neither asynchronous protection nor `PAGEMAP_SCAN`, so every capture copies all populated pages. The tests ran on 6.1.176 |
| 6.7 to 6.11 | Neither the source nor a kernel was available. The differences below are inferred from the code of 6.12 and the titles of later fixes |
| 6.12.124 | Every use of the bit in `mm/` and `fs/proc/task_mmu.c` was listed, and the paths below were read. The tests ran on it. Its `copy_vma` no longer merges a moved mapping that is registered |
| 7.3 | The tests ran on it. Of the source after 6.12, only patches to `mremap` were seen |

## Contents change without a fault

| Way | Why it is seen |
|---|---|
| Synchronous direct I/O, a direct read from FUSE, `process_vm_writev` by a process of the VM | The pin is a write fault. A freeze between protecting and copying waits for the call |
| Linux AIO | **Was unseen.** While a ring is mapped, no live copy counts, and a cut refuses the process. `io_destroy` unmaps the ring before it waits, so the search precedes the freeze. The agent also [counts the contexts](bug-unmapped-ring-hides-context.md) |
| io_uring, RDMA, GPUs, KVM | The sandbox has none of them |
| `vmsplice`, `MSG_ZEROCOPY` | The kernel only reads those pages |
| `MADV_DONTNEED`, reclaim after `MADV_FREE`, guard regions, shrinking by `mremap` or `brk`, the source of `MREMAP_DONTUNMAP` | An anonymous mapping keeps no marker, so the page is unpopulated, and a new one lacks the bit. Every capture lists the populated pages |
| The same in a private file mapping, or a change of its file | The kernel keeps a marker. Such mappings are never registered |
| A new mapping at the same addresses | It is unregistered, and merges with no registered one. Its registration counts all its pages as changed |
| KSM, and the splitting of underused huge pages | The contents stay. A page that becomes the zero page is unpopulated, which also reads as zeros |
| `execve` | The new address space gets a new tracker |

## A fault leaves the bit set

| Way | Why it is seen |
|---|---|
| A write after `mremap` has ended the registration, of the moved pages (before 6.13) or of a merged neighbor | **Was unseen** once the mapping was registered again. A registration now clears such bits |
| The same after an earlier tracker's userfaultfd was closed (before 6.9) | Likewise |
| Stores by the kernel, and forced writes through `ptrace` or `/proc/PID/mem` | `can_follow_write_pte` refuses a page with the bit, so they fault |
| `mprotect`, and NUMA hinting | `can_change_pte_writable` refuses a page with the bit |
| Swapping and migration of a page | The entry carries the bit, and the page returns read-only. One that was protected as a writable migration entry returns without the bit, and counts as written |
| A write to a huge page | It is split, and only the written page loses the bit |
| `fork`, and the unsharing of a page for a read | The parent's page keeps the bit and its contents. The child has a tracker of its own |
| khugepaged and `MADV_COLLAPSE` | They skip a chunk with a protected page. The agent's own collapse [compares hashes](huge-pages.md) |

## Someone else sets the bit

| Way | Why it is seen |
|---|---|
| The guest's `PAGEMAP_SCAN`, or `UFFDIO_WRITEPROTECT`, `UFFDIO_COPY` and `UFFDIO_MOVE` through a userfaultfd of its own | **Was unseen.** Both calls now [end the tracking](bug-own-userfaultfd-conflicts.md) |
| The tracker's other series, a follower or a collapse | Each removes the pages from all bases and snapshots as it protects them |
| `clear_refs` | It write-protects without the bit |

## What remains

A process outside the VM, such as a debugger, whose `process_vm_writev` has pinned a page and is descheduled for a whole freeze and copy. Linux shows pins neither in `pagemap` nor in `kpageflags`, and the
sandbox's filter does not apply to that process. A hash of every page that counts as unchanged would find it, at the price of reading all memory in each pause. A debugger that attaches with ptrace is seen, and delays the cut.

## The test

`TestImageEqualsMemoryAfterRandomMovesAndMerges` applies these operations to parts of one mapping, between checkpoints, presaves, prestaging, collapses and migrations, and compares the whole image with the stopped process after each.
It has no swap, KSM or NUMA balancing, and it models the device's write. Without the fix for `mremap`, 4 of 10 seeds fail on Linux 7.3, and without that for AIO all 10.

The earlier test moved ranges to random addresses, where they never merge. Its large writes also hid stale bits, because the policy unprotects a chunk that seems mostly written. So the new one returns parts to their own
addresses, and keeps each change below an eighth of a chunk.

## Cost

2566f39d against these fixes and those of [restored memory](bug-sparse-huge-page-advice-unrestorable.md), in ms. Alternating runs in package `vm` with images in memory, on four CPUs of a machine with a load average above 200.
No difference exceeds the spread.

| Rank | First live scan, with registration | Snapshot without changes | Load |
|---|---|---|---|
| 8 MiB | 9-12 against 8-12 | 1.7-1.9 against 1.5-1.8 | 6-14 against 6-7 |
| 1 GiB | 67-81 against 65-90 | 3.8-4.6 against 4.2-4.6 | 399-456 against 358-475 |
| 1 GiB with `MADV_HUGEPAGE` | 17-45 against 18-70 | 1.9-2.8 against 2.1-2.9 | 335-660 against 347-842 |

The last load of a small rank's move took 2.0-2.2 against 2.1-2.4 ms.

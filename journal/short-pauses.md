# A pause that hardly grows with memory

## Problem

A cut copied all changed memory while the job stood still: 140 ms per GiB and CPU, against a roofline of 76 to 84. The first cut copied everything. The target is 20 ms, and 100 ms lost per dirty GiB.

## Synchronous write protection

The plan was to protect chunks in the pause, and to copy each in the background or at its first write. A prototype had a pause of 0.2 ms, and lost 9 to 159 ms per GiB, against 134 to 264.
It was not built into the product, because a second prototype showed, on Linux 7.3 with a privileged userfaultfd, that the kernel does not wait for the handler in all its writes:

| Write to a protected chunk | Result |
|---|---|
| `read` | Waits, and succeeds |
| `FUTEX_LOCK_PI`, `FUTEX_WAKE_OP` | `EFAULT` |
| A write to `/proc/self/mem` | `EIO` |
| Clearing the thread ID when a thread exits | Is skipped, so `pthread_join` would hang |

A thread's ID can be kept out of protection, but a futex can lie anywhere. By reasoning, `munmap`, `MADV_DONTNEED` and an exit also destroy a chunk before its copy, which would abort the cuts of every program with temporary arrays.
Notifying all these calls would slow them for the whole run. A `fork` protects against all of this, but lost 712 to 1,640 ms per GiB and every huge page.

## Prestaging

The [follower of a move](ordered-precopy.md) can as well copy into staging memory. A cut first runs it for one sweep, on all hosts with a rank that has 1 GiB or more to copy. The pause copies what has been
written since. It uses asynchronous protection, so no call behaves differently, and no rank ever waits for the agent. A first cut scans twice, 2.1 s apart, to tell stable memory from changing memory.

`speed memory --mebibytes 2048 --dirty-percent 95 --layout contiguous --host-cpus 3` at 1cff60d8, against the same commit without prestaging. Alternating runs on 32 CPUs, beside three other benchmarks, in ms:

| | Without, 2 runs of 2 jobs | With, 3 runs of 2 jobs |
|---|---|---|
| First pause | 287-462 | 91-147 |
| Second pause | 177-302 | 46-55 |
| Later pauses | 151-201 | 47-76 |
| Time lost, median and range of the second and later cuts | 250 (134-369) | 309 (-53-392) |

The pause is under a third, and misses the target. What remains is probably the last batch, the chunks that the next sweep has reached, and the rest of the capture; it was not profiled.
**The time lost did not fall, and may have risen by about 60 ms**, which is within the spread. A sweep has about 25 freezes of 1.8 ms, and rewritten chunks take faults. Either figure is 0.05% of the default
interval. Prestaging stays on because the pause that it removes grows with the rank, and its own cost with the sweep. That is reasoning: no larger rank was measured. A cut starts a sweep later.

## Presaves

The first presave had no write tracking, so it sent changing memory too. A presave now attaches it in a brief freeze, protects only chunks whose samples have not changed for 2 s, and leaves the
older pages of the others in the image. Its thresholds had been those of a migration. With 40% of each chunk dirty, 1 GiB, and 512 MiB of staging memory, in the same runs:

| | Before | After |
|---|---|---|
| Stored per changed byte | 2.06, 2.05 | 1.03, 1.03, 1.03 |
| Pause, ms | 110, 87 | **299, 296, 440** |
| Time lost, ms | 589, 505 | 117, 243, 574 |

The pause is longer, because all such chunks count as changed, and the excess is hashed and written in it. Before, their pages were tracked, at the price of faults and of their huge pages.
Comparing pages with the base before they are staged would make the real changes fit. That is not built. Neither is shrinking the resident staging memory to the measured changes, because a rollback now uses the rest.

## Splitting the package

Capture and restore stay in `vm`. They share the process, the injector, the path classes, the extents and the state's validation, so a split would export nearly all of those.

# Pages that MADV_FREE has released

## Problem

Such pages stay mapped until the kernel needs them. A snapshot saved them and a restore made them ordinary pages, so a rank with a limit of 256 MiB that had
released 160 MiB was killed after a move, when it allocated 160 MiB again.

## Options

Only the last was built.

1. **Find them in `/proc/kpageflags`.** A page that was written again differs only in the dirty bit of its page table entry, which no file shows. Dropping it would lose data.
2. **Repeat `MADV_FREE` after the restore.** The same mistake.
3. **Make the call fail, or turn it into `MADV_DONTNEED` in the guest library.** The first changes what programs see, and the second misses static ones.
4. **`MADV_PAGEOUT` on each mapping for which smaps shows `LazyFree`.** The kernel then frees exactly the unwritten pages. But smaps would have to precede the copy
   in every pause, and the call would visit, and may split, every huge page of a large heap.
5. **`MADV_PAGEOUT` on the ranges that the guest has passed to `MADV_FREE`** (chosen). The seccomp filter reports them. The zones have no swap, so written pages stay.

## Cost

A call takes 65-75 µs instead of 2, at a load average of 100 (four alternating runs). glibc's allocator never makes it. A ring of ranges in the guest library would
remove the notification for dynamic programs, if an allocator that makes many such calls turns up. The ranges are the VM's, so all its processes reclaim them, which is harmless.
After `mremap` has moved a range in a process that uses `MADV_FREE`, the guest library reports the new address. A static program's moved pages are missed.

## The agent's own collapse

The reproducer for relocated pages failed in 4 of 12 runs under load. Wrong guesses were large folios that reclaim cannot split, and the pre-copy. smaps showed `LazyFree` falling while `AnonHugePages` rose:
the agent's `MADV_COLLAPSE` copies freed pages into an ordinary huge page. That could also kill a rank that never moved. The collapse now skips the recorded ranges.

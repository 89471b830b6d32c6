# What a checkpoint costs a running job

The figures are from `bench/speed`, with a rank of 1 GiB, on the 8-CPU machines of docs/performance.md. Variants ran alternately.

## The agent's CPUs

Hashing, TLS and disk writes ran wherever the kernel put them, also on ranks' cores. The first plan was to run hashing on pinned threads, but
`pwrite` and TLS take most of the time, and run on any goroutine. So all threads of the agent are confined instead, and a frozen rank lends
its CPUs. The copy in a pause then has the housekeeping CPUs too.

| At 40% dirty | Pause, ms | Time lost, ms | Replication, MB/s |
|---|---|---|---|
| Before (4b95d3d) | 90, 105, 139 | 126, 143, 255 | 640, 671, 551 |
| Confined (431fb97) | 61, 84, 92 | 48, 59, 30 | 476, 425, 306 |

Time lost has an error of about 100 ms here. The price is a third of the replication rate, on a host with one housekeeping CPU. Free reserved CPUs are not used, because the agent's load
there would hide the noise by which destinations are chosen. Nice -10 is for hosts that share CPUs, and its gain is not measured.

## Mapping flags

A profile of a 150 ms freeze on a loaded machine showed mostly `smaps_account`. `VmFlags` is only in `/proc/PID/smaps`, which visits the
`struct page` of every resident page, and cannot skip a mapping. `PROCMAP_QUERY` lacks the flags.

Reading the file just before or after the pause was rejected: an `madvise(MADV_WIPEONFORK)` in between would be lost silently. Instead the
seccomp filter sends the few calls that set flags to the listener, which counts them. The file is read again only after such a call, for a new
file mapping, or in a process that has a flag that affects behavior. `MAP_SHARED` is not among those calls, because a signal can make a
notified call fail with `EINTR`, which no program expects of an ordinary `mmap`.

At 1% dirty the pause fell from 30, 40 and 42 ms to 11, 12 and 21 ms.

## Staging memory

The pool was never populated, so a first checkpoint took its page faults in the pause: 1.9 s for 1 GiB on the development machine. Populating each rank's whole reservation would make small jobs expensive, so the pool follows the ranks'
resident memory. Its gain was not measured by itself. A checkpoint in the first seconds after a large rank starts or arrives still outruns it.

## Priority on the link

On a link of 2.5 Gbit/s, each Allreduce queued behind replication. The store's sockets now have the lowest priority and DSCP CS1. With
`pfifo_fast` below the rate limit, the time lost at 40% dirty fell from 1128 and 1173 ms to 80 and 72 ms, and replication stayed at 272 to
278 MB/s. The newer build also batched TLS records, which cannot matter at that rate.

## Pacing

Priorities were not enough. On three separate machines whose links were capped at 1 Gbit/s by a queue that ignores them, the job lost 80% of the
time that replication took. The store now admits batches through a token bucket at 90% of the link, and `SO_MAX_PACING_RATE` spreads each batch.
The two were not measured separately. One run of each, with three trials:

| | Time lost at 40%, ms | At 1%, ms | Replication at 40%, MB/s | Migration at 40%: lost beyond the blackout, ms |
|---|---|---|---|---|
| Priority only | 3016, 3021, 2935 | 64, 88, 76 | 115, 115, 118 | 1360, 1310, 1681 |
| Paced | 197, 46, 54 | 33, 31, 62 | 111, 111, 110 | 329, 74, 211 |

The rate is the interface's, or `--storage-bandwidth`. A controller driven by delay would need neither, and would also see a congested switch. It
was not built: each of 33 connections has a round-trip estimate that is hundreds of milliseconds old, and a receiver that is short of CPU looks like a queue.

## The fixed cost

A trace of every function in a pause showed an `msync` of the timing page, which is a file on the agent's disk: 1.4 to 2.6 ms, and unbounded on a
busy disk. Only mappings of the job directory are synced now. What remains is about 8 ms in many pieces, mostly wake-ups of idle virtual CPUs:

| Part | ms |
|---|---|
| Stop the threads and lend the CPUs | 1.4 |
| List descriptors and mappings | 1.1 |
| Kernel state, in ten ptrace round trips, beside the copy | 2 to 3.5 |
| Flush the job directory | 0.3 to 1.3 |
| Two round trips to the coordinator, and the receive queues | 2 |
| Resume | 0.7 |

Merging batches and overlapping the flush would save about 2 ms, which reaches no target for a rank of 64 MiB, so it was left. A thread that is
stopped inside the vDSO is stepped out of it, which adds 1 to 5 ms. The benchmark's guest was nearly always there, because it did nothing but read its
CPU clock. It now computes between readings.

## A first try of huge pages

The guess was that huge pages would halve the cost. With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, the pause was 14 to 23 ms at 1% and 76 to
103 ms at 40%, no better than without, although on a slower machine. Whether the guest got huge pages was not checked. The setting is not a default.
Huge pages did gain later; see memory-capture.md.

## Slower memory

With 8 GiB all dirty, the pause is 600 to 740 ms, and the guest's rewriting loses another 630 to 1280 ms during the 14 to 21 s of replication. Sender and
replica share its machine, and move each byte through memory about eight times. Direct I/O would remove two of those passes. The cause is not isolated further.

## Measuring

- The development machine had a load average of up to 650, and its figures varied threefold. They served only to find hot spots.
- With fixed work in each step, the guest's speed drifted by 10% within seconds, and time lost came out as low as -970 ms. A step now
  takes a fixed CPU time. The rewriting of memory is still fixed work, so the error remains large at 100% dirty.
- A single baseline at the start still gave time lost of -428 ms. Each trial now lies between two controls, which leaves an error of about 3 ms at 1%
  dirty and 30 ms at 100% of 1 GiB, with rare outliers. The guest also times its rewriting, which separates a slower memory system from stalls.
- The `gang` commands and the manager could preempt ranks. They now stay off the ranks' CPUs.
- For the step time across hosts, removing the guest library or `UCX_USE_MT_MUTEX` changed nothing above the spread of four runs each
  (5.1 to 6.3 ms under `gang`, 5.1 to 5.3 ms under `mpirun`). The library alone, under `mpirun`, gave 5.2 to 5.4 ms.

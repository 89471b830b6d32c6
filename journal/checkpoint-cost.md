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
278 MB/s. The newer build also batched TLS records, which cannot matter at that rate. Nothing is paced in user space, so a queue that ignores
both marks gains nothing. `fq_codel` should protect small flows by itself; that is not measured.

## Huge pages

The guess was that huge pages would halve the cost. With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, the pause was 14 to 23 ms at 1% and 76 to
103 ms at 40%, no better than without, although on a slower machine. Whether the guest got huge pages was not checked. The setting is not a default.

## Measuring

- The development machine had a load average of up to 650, and its figures varied threefold. They served only to find hot spots.
- With fixed work in each step, the guest's speed drifted by 10% within seconds, and time lost came out as low as -970 ms. A step now
  takes a fixed CPU time. The rewriting of memory is still fixed work, so the error remains large at 100% dirty.
- The `gang` commands and the manager could preempt ranks. They now stay off the ranks' CPUs.
- For the step time across hosts, removing the guest library or `UCX_USE_MT_MUTEX` changed nothing above the spread of four runs each
  (5.1 to 6.3 ms under `gang`, 5.1 to 5.3 ms under `mpirun`). The library alone, under `mpirun`, gave 5.2 to 5.4 ms.

# Job directory: leases and the FUSE loop

## Problem

All ranks share one coherent directory, served from one host. Between machines a round trip is 3 ms. If every
call goes to the server, a model that writes 100 log records in a 50 ms step spends 300 ms on them, and 256 ranks
each fetch the executable page by page.

## Options

1. **Kernel caching with timeouts.** Not coherent: a rank does not see what another has just created. Not built.
2. **Every call goes to the server.** Coherent and simple. It remains the behavior for contended inodes.
3. **Leases held by each host.** A shared lease covers an inode's attributes, directory entries and contents. An
   exclusive lease also lets the host answer a write before the server has applied it. The server recalls leases
   before a conflicting operation. Each connection is ordered, so the acknowledgement of a recall follows all the
   writes that relied on the lease, and a recall needs no separate flush. Chosen.

`taskset -c 16-19 go test -bench . -benchtime 300ms -count 3 ./internal/storage/jobfs`, Linux 6.18, 4 cores of an AMD EPYC.
Other work kept the load average between 30 and 150 on 32 cores, so the microsecond figures are mostly scheduling
delay and are upper bounds. The round trip is simulated with a 3 ms sleep, which took about 4.2 ms.
Ranges cover three runs.

| Call | Round trips, option 2 | Time, option 2 | Round trips, option 3 | Time, option 3 |
|---|---|---|---|---|
| `stat` of a name | 2 | 8.4-8.7 ms | 0 (1 the first time) | 0.14-0.19 ms |
| `open` and `close` | 2 | 8.7-8.9 ms | 0 (1 the first time) | 0.18-0.19 ms |
| Create, write, close | 2, with a lease on the new file | 8.4-9.4 ms | 2 | 7.9-8.9 ms |
| Read 100 B | 1 | 4.3-4.5 ms | 0 (1 for each new block) | 0.11-0.17 ms |
| Write 100 B | 1 | 4.2-4.4 ms | 0 (1 the first time) | 0.05-0.07 ms |
| Write 1 MiB | not counted | 8.0-8.2 ms | 0 | 1.4-1.5 ms |

| Other measurements, option 3 | Result |
|---|---|
| First sequential read of 64 MiB, with the delay | 338-394 MB/s (423-583 MB/s without it) |
| Mount 256 ranks on 4 clients and run a copy of `bash` on each, with the delay | 0.82-0.92 s |
| Heap and stack for each idle mount, client and server together | 18-58 kB |
| `Snapshot` of 20,000 unchanged files | 0.9-3.6 ms |

Not measured: real machines, a quiet machine, and the gain of read-ahead by itself.

## Decisions within option 3

- **No lease for 200 ms after a recall.** Hosts that write one file together would otherwise pay a recall and a
  request for each write. The period is a guess; other values were not measured.
- **Leases never expire.** Expiry would let a timeout decide safety. A silent host blocks conflicting operations
  until the job restarts. So a host disconnects with its last mount, and a mount that is being restored gets no
  lease: the job must not depend on a host that runs none of its ranks.
- **Cached blocks are keyed by content version**, so they never need invalidation.
- **A refused non-blocking lock first probes the holder's host.** `close` returns before the kernel sends the
  request that ends an `flock` lock, so a rank that is told "the file is free" could otherwise be refused.

## The FUSE loop

go-fuse's server keeps up to 16 threads for each mount blocked in `read`, each with a buffer of the maximum write
size (1 MiB). An agent has 64 mounts and 64 MiB. That server also cannot drain the kernel's queue, which a cut and the
probe need. This comes from reading its source; its memory was not measured. Package `fusedev` keeps go-fuse's ABI
types, waits in the runtime's poller, and borrows a buffer only while requests are queued.

## Remaining costs

Creating a file takes two round trips, a negative lookup and the creation. Every `readdir` buffer and every lock
operation takes one. Writes to a file that several hosts use at once take one each.

## What failed

The probe first went to the mount that had acquired the lock. After a migration that mount no longer exists, and
under load `TestLocksSurviveRestartAndMigration` saw `EAGAIN` for a closed file. The probe now goes to the rank's
current mount.

## Memory mappings

A mapping is the only place where the kernel caches contents, and at first nothing invalidated it. A rank that had a file mapped
kept seeing old pages after another rank's write. A read missed another rank's stores until `msync`, or until a cut flushed them,
so a result could depend on checkpoint times. Both were silent.

| Option | Assessment |
|---|---|
| Fail the job when a mapped file changes | Breaks correct programs: `numpy.memmap` in a loop keeps the old mapping while the next version is written. Not built |
| Invalidate when a lease is recalled | Misses ranks on the same host, and contended files, which have no leases. Not built |
| The server invalidates the mapping before it answers a change, or a read of a writably mapped file | Chosen. It costs one round trip at a descriptor's first page fault, and writes to a mapped file are synchronous |

An invalidation waits in the kernel for page locks, and so for this process's own replies. Reads that fill a mapping therefore never
wait for an invalidation, and closing a mount fails the outstanding reads and writes until its invalidations have returned.

A fault beyond the size that the kernel last saw raises `SIGBUS` without a request, so a mapping sees a file grow only after a `stat`.
Curing that would take a notification to every rank that has the file open, at every write that extends it.

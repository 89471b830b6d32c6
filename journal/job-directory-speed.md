# Job directory: speed

## Problem

A write of 100 bytes took 75 µs, 64 times as long as in the page cache, and writes of 1 MiB took 16 to 18 times as long. A profile of
the small writes showed idle CPUs: the time went into waking the agent, the sender, the server and the rank.

## Roofline

A C server that discards its writes, in µs for each write, on two KVM guests under different load (one run each):

| Server | 100 B | 1 MiB |
|---|---|---|
| On another CPU, sleeping | 86, 118 | 348, 1,133 |
| On another CPU, polling | 16, 25 | 186, 661 |
| On the writer's CPU | 10, 11 | 178, 255 |

## Options

[small-file-calls.md](small-file-calls.md) later built and measured the first four, and chose the third.

| Option | Assessment |
|---|---|
| The kernel's writeback cache under an exclusive lease | Not built. It is chosen for the whole mount, makes the kernel trust its own file sizes, and an open file cannot leave it when the lease is recalled |
| FUSE passthrough | Not built. It cannot be revoked either, and neither a recall nor a cut would know what was written |
| Buffering in the guest library | Not built. `stdio` calls `write` inside libc, and results would depend on the library |
| Serving on the rank's CPU, by affinity or with FUSE over io_uring | Not built. The table promises a factor of 2 over polling. But the agent's time would appear as run-queue delay of the rank, which is the straggler detector's evidence of a neighbor |
| Polling during a burst of small requests | Kept |
| One request for consecutive small writes | Kept. It needs no timer, because only a recall or a request can reveal the file |
| A pipe in place of TLS on the server's own host | Kept |
| One system call for each payload, not for each TLS record | Kept |

Each change removed by itself, two ranks on two hosts with one CPU for each agent, three alternating runs on a busy machine:

| Build | 20,000 writes of 100 B, ms | 64 writes of 1 MiB, ms (six) |
|---|---|---|
| All changes | 717-1,041 | 101-235 |
| Without polling | 1,486-1,588 | 181-475 |
| Without batches of writes | 1,535-1,615 | 80-427 |
| Without the pipe | 982-1,622 | 162-271 |
| Without batches of TLS records on the clients | 809-1,034 | 130-178 |

Polling and batching each gain nothing without the other. These runs do not separate the changes for large writes; together they
took 256 writes of 1 MiB from 1,107-1,248 ms to 460-688 ms.

## What failed

- The first polling loop was slower than sleeping (115 µs against 72). The descriptor was still in Go's poller, so each request woke that
  thread too. Clearing its event mask did not help, because FUSE wakes without a mask. The descriptor now sits in an epoll instance of its
  own, and leaves it during a burst.
- With 16 busy loops on 4 CPUs, each `sched_yield` cost a time slice. A model run took 7.5 s with polling and 4.9 s without. Polling now stops
  for 250 ms after a slow yield: 5.8 s (one run each).

## 256 writers

256 ranks that write 8 MiB each reached 250 MB/s on 8 CPUs. The guess was the server's lock. The profile showed 94% of `pwrite` in the
first touch of page-cache memory, which these machines return to their host when it is free. One job that wrote three times
reached 150, 830 and 740 MB/s. The server writes under one lock into one file, so one CPU's `pwrite` is its limit, besides the link.

# Direct sockets: set-up, capture and rewiring

All figures: a 32-vCPU KVM guest (AMD EPYC, Linux 6.18) that other work kept at a load average of 20 to 90, pinned to 4
CPUs, with all hosts in one process and TCP on loopback. Treat them as upper bounds.

## Data path

`BenchmarkMPIOneWayTime`, MPICH 4.0.2, three alternating runs, one-way time in µs:

| | 8 B | 1 MiB |
|---|---|---|
| `mpirun` over TCP | 6.2, 8.1, 8.5 | 289, 314, 319 |
| Injected TCP | 5.9, 7.7, 8.6 | 246, 386, 422 |
| Injected AF_UNIX | 3.8, 4.6, 6.6 | 115, 119, 231 |

The runs differ too much to show a 1% difference between the first two rows. That needs quiet, separate hosts.

## Where in-flight bytes are stored

The receiver stores everything: in the second phase of a cut it asks the sender's host for the send queue and removes the
overlap by count. Storing each queue at its own end would save that round trip in the pause, but the receiver must ask anyway
whether the peer has closed, since an orphaned send queue can be read only by letting it arrive. As a result a stream with a
closed peer is restored without that peer, and reconnection needs no offsets.

Reading the send queue lazily, on that request, was rejected: a late request of an aborted cut could put the socket into
repair mode while the guest runs.

`BenchmarkMPIJob`, idle streams, one run each. Both times include freezing or updating all VMs on the 4 CPUs.

| Stack | Ranks | Streams | Freeze and capture, ms | Rewire all and resume, ms |
|---|---|---|---|---|
| MPICH 4, UCX | 16 | 136 | 39 | 108 |
| MPICH 4, UCX | 64 | 2,081 | 287 | 545 |
| MPICH 5, OFI | 64 | 352 | 151 | 110 |
| MPICH 5, OFI | 256 | 1,920 | 1,274 | 712 |

MPICH 4 at 256 ranks is not measured. One stream with 8 to 25 MB in flight took 45 to 135 ms to capture.

## Preloading must fit, and must not grow

Preloading raises the send buffer, writes, and restores the size and autotuning. Without `SO_SNDBUFFORCE`, sockets instead get
fixed buffers that together hold half of the largest permitted one. A test keeps both directions full over 300 rewirings with the
Linux default limit of 425,984 bytes. It failed twice:

1. 428,520 bytes in flight at round 17. The guess was that the handshake grew the receive window before the buffers were fixed.
   They are now fixed first, but the test failed again, with 446,976 bytes at round 53.
2. The cause: TCP appends to the last unsent segment without checking the buffer limit, so the guest could add up to 64 KiB after
   each preload, without bound. `MSG_EOR` on the preload closes that segment, and the test passes.

## Blocking accept

With `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`, a thread whose notification was received ignores signals and ptrace interrupts, so
a blocked `accept` would block a freeze. Answering `ERESTARTSYS` is correct only while a signal is pending. Continuing natively
would leave the thread in a real `accept` if the freeze then failed. The kernel moves such a thread from an interruptible to a
killable sleep exactly when a signal arrives, and /proc shows that as state D. The agent polls for it, every 20 ms or every 100 µs
during a freeze, and only then answers `ERESTARTSYS`.

## Descriptors

Sockets in a backlog or awaiting installation are parked in batches of 32 as `SCM_RIGHTS` messages. A test with 600 pending
streams and a move holds the agents below 100 descriptors.

## Isolation

`connect` never runs natively, because another thread could swap an injected socket in and disconnect it with `AF_UNSPEC`. The
agent performs it on its own duplicate. It resolves AF_UNIX paths with `RESOLVE_CACHED`, which cannot wait for its own FUSE server,
and allows only the guest's private tmpfs. `bind`, `listen` and socket options may run natively: injected sockets are already bound
and connected, so the kernel refuses the first two. Two things remain. A guest that wins the race on a TCP socket that was reset can
bind a host port, without listening. Interface ioctls on an injected socket show the host's interfaces.

Refusing IPv6 `bind` broke Open MPI 4.1, which drops its TCP transport if its IPv6 listener fails, also with
`btl_tcp_disable_family=6`. An IPv6-only listener is therefore allowed, and is unreachable.

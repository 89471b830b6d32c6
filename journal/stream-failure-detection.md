# Telling a reset stream from a program failure

## Problem

A rank that exits after its TCP connection was reset (a firewall, `ss -K`, a timeout) must restart the job. A rank that
fails on its own must fail it. The two look alike: a crashed rank with unread bytes also resets its peers. The agent holds
no descriptor of the socket, and a spinning guest reads the error and closes the socket before any agent thread wakes up.

The deciding fact is local to each end: did the connection end before that end's guest closed it? After a guest's own close
this is true at one end at most. After a fault it is true at both, or at one while the other is still established.

## Options

Only the last was built. The others were rejected from the kernel's behaviour, and are not measured.

| Option | Why not |
|---|---|
| Keep a duplicate of each socket | One descriptor for each stream, and the guest's `close` no longer closes it |
| Notify `close` through seccomp | Slows every `close`. A signal can make it return `EINTR` with the descriptor still open. Death by a signal is not seen |
| One epoll instance and a waiting thread | The kernel drops the event when the guest closes the socket, so the race is lost when it matters |
| `sock_diag` destroy events, or capturing RST segments | An abort and a close with unread bytes give the same `tcp_info` and the same segment |
| eBPF, tracepoints | Need privileges in the initial user namespace |
| io_uring poll on a per-socket epoll instance | Should work, but is often disabled, and requests belong to the submitting thread |
| **AIO poll on a per-socket epoll instance** | Chosen |

## Choice

Each TCP socket is the only member of an epoll instance with an empty event mask, so only errors and state changes wake it.
Epoll holds no reference to the socket. An `IOCB_CMD_POLL` request on the instance completes inside that wake-up, and holds
the only reference to the instance. The result is a durable record that needs no descriptor and no thread. A guest's
`shutdown` is notified, and cancels the request first. The periodic probe between hosts asks the peer about each record, so a
reset also poisons an idle job.

Checked in a private network namespace with both guests killed 20 ms after the fault: `ss -K` gave `ErrPoisoned`. An nftables
`reject with tcp reset` gave a non-nil result too, because it also rejected the question to the peer.

The data path gains one wait-queue callback that returns at a mask test. One-way times are in virtual-network.md; the
difference from `mpirun` is below the noise there.

## Limits of that version

- After one guest's `shutdown`, a reset of that stream is found only by the next cut.
- The kernel discards a closed socket's unsent bytes after some minutes with a zero window. A cut pulls them to the receiver;
  a hold of that length without a cut did not, and the receiver got `ECONNRESET`, which counts as the peer's own close. Now the
  receiver's agent does the same every 10 s of a freeze (`long_freeze.go`). It asks the sender's host for the socket's TCP state
  first, because a larger window for a live peer would let the bytes in flight grow with every hold. `net.ipv4.tcp_orphan_retries`
  above `tcp_retries2` should also keep such a socket, but it would change every socket of the host, so it was not tried.
- Each context of 512 requests counts against `fs.aio-max-nr` (65536). When none is left the agent logs a warning, and further
  streams are checked only at cuts.

## Half-closed connections

A FIN completes the AIO request as a reset does, so after a `shutdown` neither end was watched. Counters cannot close that gap: a reader that dies of `EPIPE` with bytes unread leaves the same
report as one that closes with bytes unread. Arming again after the FIN loses the race with a guest that exits at once. Restarting in doubt would restart some correct programs for ever.

So `shutdown(SHUT_WR)` first tells the other host, and both agents keep a duplicate of their socket until its guest has closed it. While they do, no guest can cause a reset. They learn of the close by
polling one link in /proc, after an eighth of the time since the shutdown and at least every 50 ms. The delay looks like network latency. Doing this for every stream would delay every close.
MPI libraries shut down both directions, which needs neither. For them, and for any end that counts as closed, the probe's answer now carries the counters of a socket that is still open.

## Lost reports

Every TCP socket of the host fills the sock_diag subscription, and `ENOBUFS` was ignored. Failing the streams at each overflow was rejected: without root the buffer holds a few hundred reports, so a job's
own end could restart it again and again. A second subscription has a socket filter for the few reports with unacknowledged bytes. If that overflows too, each socket that is gone counts as undelivered,
and a reader whose connection ended first restarts the job (`TestLostReportDoesNotHideTruncation`). A FIN that never arrived now counts as a lost byte too.

## Closed sockets with unsent bytes

The reader's agent drained these during a freeze, and another loop those within a host, so a running reader on another host still restarted the job after 340 s. Now the writer's host lists its closing sockets
every 2 s and asks the readers' hosts to open their windows. That replaces both.

## Outages

After an outage of 4, 7 and 14 s, a ping-pong between two hosts had stalled for 6.8, 13.5 and 27.4 s, because TCP doubles its timeout. With `TCP_RTO_MAX_MS` of 1 s it stalls for 4.2, 7.4 and 14.5 s (one run each,
packets dropped by nftables). The limit is not permanent. From the kernel's timers: it would abort a closed socket after 2 s of a full window, which `TestClosedLocalSocketKeepsUnsentBytes` relies on, and an open one
after 15 unanswered window probes, or 15 s. So it is set only on retransmitting sockets to a silent host, and removed when they recover. A socket that probes a full window still backs off.

# Sessions that survive outages and resets

## Problem

Three things tied an incarnation to one TCP connection between agents. The job directory failed at the first error of its connection. gRPC's keepalive closed a connection after
20 s of silence, and a command whose answer was lost counted as a failed step. A read from another host's volume gave up after a minute. With the connections to the agents' port reset
60 times, b55ae3e restarted a job of 3 ranks 10 times (`sessions-survive-resets`).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Request IDs and a table of answers in each protocol | Four protocols. The job directory also pushes recalls, has one-way requests, and relies on their order |
| Longer timeouts | They do nothing for a reset, and before Linux 6.15 TCP's back-off doubles the outage |
| A resumable stream below TLS | The port would need a second, unauthenticated handshake, and would keep state for strangers |
| **A resumable stream above TLS** | Each link is authenticated, and revocation works as before |

Frames carry their stream offset, so a new link resends from the last acknowledgement and the receiver drops duplicates. That needs no agreement on offsets, and no
order between the old link's end and the new one's start. The dialer races a new link against one that has been silent for 2 s, with a new SYN every 500 ms.

The first design let only the dialer find out that its peer was gone. A killed migration destination would then have kept its leases on the job directory for 10 minutes, where
the end of its connection used to free them. So the accepting end dials back and asks whether the connection is still known.

Volume reads stay on plain connections: they are idempotent, and carry the bulk of the bytes.

## Cost

The stream adds two goroutine handovers in each direction, and copies.

| On a busy machine | Before | After |
|---|---|---|
| Round trip of 100 bytes on loopback, without TLS (`BenchmarkRoundTrip`, one run) | 17 µs | 32 µs |
| `mkdir` or `rmdir` from another host than the coordinator's, three alternating runs | 879, 521, 495 µs | 748, 570, 582 µs |

Reading the link in the caller's goroutine would save one handover, but a user that only writes would never see an acknowledgement. It was not tried.

## Rank streams before Linux 6.15

These kernels lack `TCP_RTO_MAX_MS`. Thin-stream timeouts cover only six retransmissions. No ACK without progress restarts the timer. A forged ICMP error would undo the back-off, but needs a raw socket and the
absolute sequence number. Linux does clamp the timer to `TCP_USER_TIMEOUT`, so the agent keeps that 3 s ahead of the socket's stall. The price: an agent that itself stalls for 3 s during an outage loses the stream, and the job restarts.

A partition of 30 s cost a job 31.1 s with the option, and 32.8 s with the clamp (one run each, on Linux 7.3 with the option's number made invalid). Doubling alone would resume at 51 s. No older kernel was run.

An agent that may send raw packets now [uses the ICMP error](stalled-streams.md), and the clamp is the fallback.

## Pausing a rank that waits for the job directory

A thread in a FUSE call does not stop for ptrace until it has its answer, so the freeze does not return and the hold clock would run through the outage. The watchdog process could stop the ranks without waiting, but it confirms nothing,
so P2 would rest on a guess. Instead the freeze reports when every thread is seized: such a thread executes no further instruction, and the clock stops then. A job with an interval of 40 s and a rank in a FUSE call
went through an outage of 69 s without a restart. If the blocked process has children that the freeze has not reached, the clock runs on, which costs a cut after the outage.

## A reset of a rank's own stream

`ss -K` purges the socket's send queue, and the rank sees the error at once. Surviving that needs a copy of every byte on the data path, so the job still restarts. A filter for forged RST segments
would also hide those by which a peer's close is reported.

# A crash after a peer's migration

## Problem

Once, in `TestNetPIPESurvives` with MPICH 4.0.2 on a machine with a load average above 200, the rank that stayed got SIGSEGV within
1.1 s of its peer's migration. UCX's backtrace was lost with the job's log. Several hundred further migrations did not repeat it.

## Cause

1. `epoll_wait` tells UCX that a socket is readable, in the middle of a large message, which UCX receives as a PUT.
2. The rank is frozen before its `recv`, and the socket is replaced.
3. The bytes in flight are written into the new connection by the *other* end's agent. Nothing waited for them, so the rank could
   resume first, and `recv` failed with `EAGAIN`.
4. UCX 1.13's `uct_tcp_ep_handle_recv_err` then frees the receive buffer, which holds the PUT's header, but keeps the flag that a PUT is
   in progress. The next `uct_tcp_ep_progress_put_rx` reads address 0x8.

No byte was lost or changed. The virtual network kept the contents of a stream, but not a result of `poll` that the guest already had.
A moving or restarted rank had the same window.

## Fix

A stream records whether it was readable at the cut. Its guest resumes only once the new socket is readable too (`vnet/readiness.go`).
That adds up to one round trip to a blackout, and only for such streams. Preloading the reader's own receive queue with `TCP_REPAIR`
would need no wait, but would not cover a socket pair or the end of a stream; it was not built.

The reproducer ran short NetPIPE jobs with messages of 0.1 to 4 MB, under a loop of migrations, restarts and checkpoints, in local
clusters of one or two CPUs with two CPU hogs each. The machine had 8 virtual CPUs.

| Build | Migrations | Crashes |
|---|---|---|
| `e6c80af`, on which it first happened | 2,414 | 5 |
| A build shortly before the fix | 2,472 | 10 |
| With the fix | 5,439 | 0 |

All 15 were at the same instruction of `libuct`. 13 of them came in the 4,260 migrations on two CPUs, as all the runs with the fix
were. `TestReadableSocketIsReadableAfterReconnection` failed in four of its six runs without the fix.

## Wrong guesses

| Guess | Why it was dropped |
|---|---|
| The guest library drives UCX in `MPI_Finalize` after the peer has gone | Delaying one rank's PMI reply by up to 250 ms did no harm in 12 runs, and the backtrace was in `MPI_Recv` |
| A stale page on the destination makes the peer send a malformed frame | Nothing was found in the tracker, and every crash was at the same null pointer |
| System call injection damages registers or the stack | It did, but not here: see [interrupted-system-calls.md](interrupted-system-calls.md) |

The code had been read several times for lost or changed bytes. What found the cause was a reproducer that kept standard error. A rank
whose MPI library prints no backtrace now gets one from the guest library.

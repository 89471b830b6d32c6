# TCP for the streams within a host

## Problem

Streams between two ranks of one host were AF_UNIX pairs, because those are faster. A program can tell them from TCP: the first write to a closed
peer raises `SIGPIPE`, a close shows as `POLLHUP`, `SHUT_RD` stops the peer's writes, and the buffer holds under 300 small messages. The guest library
therefore asked for TCP unless the caller of `connect` was in one of six libraries, known by name, and its `send` reported `EPIPE` as success for Open MPI 5.
A static program got the pair, and died of `SIGPIPE` (`leads/static-write-after-close-sigpipe`).

## Options

| Option | Result |
|---|---|
| AF_UNIX for MPI, as in b55ae3e and last in 2005133 | Measured below. It needs the guess, and the wrapper of `send` |
| AF_UNIX only for a `connect` inside an MPI call | Not built; its data path is that of the first row. It needs no library names, but still assumes that every MPI library, profiling tool and callback tolerates AF_UNIX. Open MPI 5 did not |
| AF_UNIX with an emulated close | Impossible: the agent would have to keep the closed end open, and it does not see `close` |
| TCP with a BPF socket map | Not built. It needs privileges in the initial user namespace, and a cut could not read its queues |
| TCP through the agent's stream port | What a program's own streams used. Each costs a handshake, two AIO requests and a port of the host, and passes the host's packet filter |
| **TCP in a network namespace of its own** (ad6902d) | Chosen |

An idle machine with 32 AMD EPYC vCPUs. All ranks are on one host, which is the best case for AF_UNIX. Three alternating runs, each followed by `mpirun` over loopback TCP.

| | AF_UNIX | TCP | `mpirun`, six runs |
|---|---|---|---|
| NetPIPE, MPICH 4, 8 B, µs | 6.1, 4.5, 6.2 | 6.4, 6.3, 8.2 | 6.1-8.1 |
| NetPIPE, 1 MiB, µs | 118, 129, 111 | 149, 215, 327 | 285-364 |
| `shallow_water`, 8 ranks, no computation, ms a step | 1.46, 1.56, 1.68 | 2.38, 2.84, 2.20 | 1.93-2.69 |
| With 5 ms of computation | 6.06, 5.84, 6.26 | 6.83, 7.07, 6.83 | 6.29-7.35 |
| With 50 ms | 46.1, 48.2, 47.6 | 48.8, 47.7, 46.9 | 46.5-49.2 |
| LAMMPS, Open MPI 4, 8 ranks, 6,912 atoms, s | 1.86, 2.02, 1.87 | 2.10, 2.25, 1.73 | 1.81-2.78 |

Between c036303 and ad6902d, which also has the notified interface ioctls, in three alternating runs:

| | AF_UNIX | TCP |
|---|---|---|
| `bench/speed quiet step`, 2 ranks of one host, as a ratio to `mpirun` | 0.60, 0.55, 0.67 | 0.91, 1.06, 0.94 |
| The same across hosts | 1.06, 1.08, 1.09 | 1.04, 1.03, 1.08 |
| 48 ranks of one host with all pairs connected: launch, s | 2.18, 1.97, 2.30 | 2.37, 2.22, 2.37 |
| Pause of a checkpoint, ms, nine each | 37-57 | 41-65 |
| Blackout of a move, ms | 82, 47, 49 | 45, 46, 48 |

## Choice

TCP is a real loss against b55ae3e: 13% at 5 ms a step, half as much again without computation, and nothing measurable at 50 ms. It is level with `mpirun` over TCP, which is
the target. The gain of AF_UNIX applies only to streams within a host, and a job that wants it has `--ranks-per-vm`, with which MPI uses shared memory. It is not worth
a guess about programs. One transport also removed the second path through capture, restore and urgent data.

The namespace needs no authentication and no monitor, because nothing else can reach it. `tcp_orphan_retries` of 255 keeps a closed socket's unsent bytes there for any
length of time. It uses Reno without timestamps; the gain of those settings was not measured by itself.

Images never recorded the transport, so those with socket pairs restore onto TCP.

## What a move must keep

With pairs, every byte in flight had arrived. A new TCP connection puts all but the first window back into the writer's send queue. If the writer then closed with
unread bytes, its reset overtook bytes and a FIN that the reader already had, so an end of file became `ECONNRESET`. Images now record how much had arrived. The reader's agent waits
for that much, and the writer's until it is sent (`TestArrivedEndOfFileSurvivesResetAfterMove`). The receive buffer grows by the missing bytes and an eighth, because a
buffer forced to 1 GiB would let the bytes in flight grow with each move.

Without root the buffers are fixed, and only the first 32 KiB are awaited. Even those stalled in 4 of 13 runs of 300 reconnections, probably because a few bytes can occupy most of a small buffer. The buffer is now enlarged
during a stall, and 80 runs passed.

An urgent byte behind a full window uses the same wait. Linux shows its position only at the reader, so sends with `MSG_OOB` are notified, and the next cut makes the byte arrive.
Doing that for every full stream would have needed no filter rule, but would have enlarged their buffers at each cut.

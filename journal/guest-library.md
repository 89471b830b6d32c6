# Guest library

## Problem

The detector needs each rank's time inside MPI, from unmodified programs of any MPI implementation.
MPI also polls while it waits, so ranks that share CPUs hardly advance.

All figures are from a 32-vCPU KVM guest (AMD EPYC) that other work loaded heavily, with ranks on
loopback TCP. Runs of one configuration differed by up to 2.6 times.

## Timing

Each symbol is a two-instruction stub that joins one C function, which passes on 12 integer arguments.
That needs no MPI header, and covers 382 symbols in 46 KB. The Fortran bindings of MPICH 4 and 5 call
`MPI_` or `PMPI_` symbols, so they need no wrappers of their own.

The clock is the time stamp counter, because a guest's monotonic clock has an offset that the agent would
have to track. A total and its running state share one word, so the agent needs no lock, and a page that
is replaced inside a call loses one sample. An empty `MPI_Send` takes 9.8 to 10.5 ns without the library
and 33.9 to 35.6 ns with it (`BenchmarkCallCost`, 3 runs). `clock_gettime` was not measured.

## Blocking

`shallow_water --sleep --step-ms 20`, on shared CPUs:

| Ranks, CPUs | MPI | Step without the library | With it |
|---|---|---|---|
| 32, 4 | MPICH 4.0.2 | 3,828 ms (one run, which had not exited after 20 s) | 120 to 146 ms |
| 32, 4 | MPICH 5, UCX and OFI | not measured | 152 and 176 ms |
| 256, 2 | MPICH 4.0.2 | not measured | 4,174 ms; whole job 60 s |
| 256, 2 | MPICH 5, OFI | not measured | 5,972 ms; whole job 53 s |

A step of 256 ranks has about 66,000 messages.

Every block has a timeout, because MPI may have work that no descriptor announces. Three runs each:

| Timeout | 64 ranks on 2 CPUs, MPICH 4: step | `message_check`, 4 ranks on 2 CPUs, MPICH 5 OFI |
|---|---|---|
| 1 ms + time idle, at most 10 ms | 733 to 804 ms | 1.4 to 3.6 s |
| 20 ms + time idle, at most 200 ms | 444 to 549 ms | over 20 s |
| 4 ms + 4 x time idle, at most 200 ms | 487 to 555 ms | over 20 s |

Long timeouts save a third with UCX, but OFI stalls on them, so the first stays.

Even so, OFI loses time when it blocks at once. On 4 CPUs, `message_check --rounds 60` took 1.1 to 1.3 s
without the library, 1.2 to 1.3 s with the 2 ms spin of dedicated CPUs, and 3.1 to 3.7 s without the spin.
The guess was that libfabric needs one poll for each buffered message. Doubling the polls between blocks
after a call that ended without an event gave 1.9 to 2.9 s against 2.4 to 4.0 s, which is within the
noise, so it was not kept. The cause is not established.

Tests and multithreaded ranks never block. A program may compute between tests, and MPI polls with its
lock held.

## Two hangs in MPICH

- MPICH 4.0.2 deadlocks in `MPI_Finalize` over TCP. `finalize.c` keeps UCX running during the PMI barrier.
  With it, every run above exited.
- MPICH 5.0.2 with UCX over TCP hangs if two ranks each start two sends and then receive from
  `MPI_ANY_SOURCE`. It does so under plain mpirun without the library (10 of 10 runs of `message_check`).
  OFI does not, and ranks use OFI.

## A slow state on shared CPUs

Four ranks of `shallow_water` with 50 ms steps sometimes took 84 to 88 ms a step, for a whole run, with over 90% of their CPU time in
the model's own arithmetic. It happened under `gang`, and once under `mpirun` with this library preloaded, each time while other work ran.

The first guess was that the hypervisor puts virtual CPUs that wake each other on one core. It was wrong. `--work-times` showed that the
arithmetic took its usual CPU time in the slow state, and the medians of 3,800 probes of it on a loaded machine all lay between 41 and 55 µs.
The ranks were waiting for a CPU.

Two busy loops reproduce it on an idle machine of 8 CPUs. The four ranks may use four CPUs, and the loops all eight. Step times in ms, three runs each:

| Busy loops | Ranks may use all four CPUs | Each rank pinned to one | Arithmetic |
|---|---|---|---|
| 0 | 69, 66, 67 | 62, 66, 66 | 56 to 62 |
| 2 | 87, 90, 85 | 63, 62, 63 | 53 to 57 |
| 4 | 88, 87, 89 | 60, 61, 62 | 51 to 54 |
| 6 | 115, 109, 116 | 94, 96, 94 | 51 to 54 |

So CPUs were idle while ranks waited. The probable mechanism is that a rank that blocks leaves its CPU to a loop, and on waking is moved to
another rank's CPU. A pinned rank stays, and the kernel moves the loop instead. The migrations were not traced.

Hosts with CPUs of their own pin their ranks, so only hosts that share CPUs have the slow state. Pinning there too was rejected, without a
measurement: such hosts do not know each other's ranks, so two would pin ranks to the same CPU for good, as after every migration on a machine of four CPUs.

# MPI settings: start-up time and identical results

Machine and method are those of virtual-network.md (4 CPUs of a loaded machine, one run each).

## Start-up

Time from the last launch until all ranks have left `MPI_Init` and one barrier:

| Stack | 16 ranks | 64 ranks | 256 ranks | Streams at 64 |
|---|---|---|---|---|
| MPICH 4.0.2, UCX defaults | 1.4 s | over 50 s | | |
| with `UCX_USE_MT_MUTEX=y` | 0.6 s | 31 s | | 2,132 |
| and a sleep in place of the event thread's `sched_yield` | | 7.8 s | not measured | 2,081 |
| MPICH 5, UCX, with both | | 5.5 s | not measured | 2,080 |
| MPICH 5, OFI | | 0.9 s | 6.8 s | 352 |

UCX connects all pairs from both sides, and holds its worker lock during `connect` and `accept`, which here wait for the agent. The
rank's other thread spins meanwhile: first in `pthread_spin_lock`, and with the mutex in a loop of `epoll_wait` and `sched_yield`.
A yield stays within the VM's scheduling group, so on shared CPUs the event threads took 73% of the samples and the agent 6%. No
UCX setting was found for that loop; the remedy belongs in the guest library. Sleeping only inside `MPI_Init` was not enough (4.1 s
against 5.1 s at 32 ranks, and 2.7 s without that condition), because connections still arrive during the first collective.

`MPIR_CVAR_CH4_NETMOD=ofi` is always set. MPICH ignores the error for a module that it lacks (`choose_netmod` in 4.0.2 to 5.0.2),
and Debian's UCX-only build runs with it. A second reason: `message_check` hangs with MPICH 5 and UCX 1.22 over TCP, with empty
socket queues, under plain `mpirun` too. The cause was not found.

## Reduction order

Hashes of `MPI_Allreduce` and `MPI_Reduce` sums of 1 to 65,536 doubles, under `mpirun` on one machine, with and without
`MPIR_CVAR_NOLOCAL=1`, which is what ranks get:

| | 3 ranks | 4 ranks | 6 ranks | 8 ranks |
|---|---|---|---|---|
| MPICH 4.0.2 | equal | equal | equal | equal |
| MPICH 5.0.2 | equal | differs from 16 doubles | differs | differs from 16 doubles |

With `NOLOCAL`, MPICH 4, MPICH 5 with UCX and MPICH 5 with OFI all give the same bits. MPICH 5's default on one machine uses
another order for ranks that share memory, so its results depend on placement and cannot be kept across moves. The reference for
MPICH 5 is therefore `MPIR_CVAR_NOLOCAL=1 mpirun`.

# Several ranks in a VM

## Problem

Real ocean models took up to twice as long as under `mpirun` with shared memory. MITgcm's solver, which is all small messages, took 2.9 times as long.
MPI fixes which ranks share a node in `MPI_Init`, so ranks that share memory can never be separated.

## Options

| Option | Decision |
|---|---|
| A ring buffer below the socket calls, in the guest library | Rejected without building it. Results would depend on that library, and MPI would still see no nodes: no shared windows, no two-level collectives |
| Segments shared between sandboxes | Rejected without building it. A segment would need its own image, captured after all its users are frozen, and single-copy transfers need one PID namespace |
| K ranks in one sandbox | Chosen. Capture and restore already handled process trees, shared mappings and `/dev/shm` |

The leader, the coordinator and the worker still place, save and move one kind of unit, and `Job.ranks` is indexed by it. Rank numbers are translated
at the edges. The straggler detector sees every rank, and rounds a move up to whole VMs. The scheduler sees equal units, so a smaller last VM reserves too much.

**Who starts the ranks.** A supervisor as the main process would need its own code for descriptors, limits and `execve` errors, and one message carries the
descriptors of only 63 ranks. So the init starts each rank, stopped, as a session of its own, and the agent moves it to its own cgroup before its first instruction.
The main process is the placeholder that already waited for background processes. The init reports each exit, and a cut first collects those reports, so that a
VM with a crashed rank never replaces a checkpoint.

**Waiting.** A message through shared memory wakes no `epoll_wait`, so these ranks poll. On shared CPUs they sleep for a quarter of the wait, because a yield does not leave the rank's cgroup.

## What failed

- Every checkpoint under Debian's MPICH was refused. UCX wakes local peers with datagrams on named AF_UNIX sockets, and a polling peer never reads them. They are now saved with their senders.
- Open MPI 5 ran, and saw each rank alone. It stores its peers' locality with `PMIx_Store_internal`, which went to the real library while `PMIx_Get` came to ours. The test now asserts the node sizes.

## Shared segments

Each is one file of the image, whoever maps it. Write protection works per mapping, and misses `write` and any process that maps, writes and exits between two cuts, so all pages
are copied, and the store drops the unchanged ones. Beyond 8 MiB they used to be hashed and written during the pause; they now go to staging memory in parallel.

A window of 512 MiB that changes little, with two ranks and two agents on one virtual machine:

| | First checkpoint after a move, pause | Next one | Blackout of three moves |
|---|---|---|---|
| Staged | 701, 87 ms | 48-65 ms | 3.1, 3.3, 1.7 s |
| Also with staging memory made resident for it, and a parallel load | 107, 132 ms | 59-62 ms | 2.9, 0.8, 1.6 s |

The next checkpoints stored 0.4 MiB each. A move builds the files in its blackout, because each load creates them anew. Pre-copying them is the remaining gain for programs with large windows.

## On a noisy night

[performance.md](../docs/performance.md#several-ranks-in-a-vm) has the figures. Six ranks in a VM won on the step, and lost on saves and recovery. The likely cause is that a VM is one image, with one
replica and one destination, while six images use several hosts' links. The short night's noise was too mild to cause a move, so the price of larger moves is not measured.

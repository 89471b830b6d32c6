# Job scripts and steps

## Problem

A forecast center's script prepares its input once and then calls `mpirun` or `srun`, often several times. `gang` ran such a script once for each rank and
refused the launcher, which also stopped TELEMAC's own driver. A shell prototype had shown that steps can be ordinary guest state, but it had no
second PMI exchange (MPICH failed at its second `MPI_Init`), no smaller steps, no exit codes and no signals.

## Options

| Question | Options | Choice |
|---|---|---|
| Where a step's PMI exchange lives | In the agents and the coordinator, under a step number; or in the launcher | The launcher. The first needs new saved state and a registration protocol, and was not built. The second reuses package `pmi` unchanged but for one constructor, and a cut sees only sockets |
| The language of the servers | C beside the guest library; a small committed Go program; `gang` itself | `gang` itself, dispatched in an `init` function. A committed program would be several MB of binary in each change. The price is below |
| How a launcher is replaced | A directory first in `PATH`; the guest library's constructor | Both. Only the constructor survives `module load` and absolute paths, and only it knows whose launcher was meant. `srun` is not installed on the hosts, so it needs the directory |
| `srun` after a script has discarded `PATH` | A link in `/usr/local/bin`; an exported shell function; `/etc/profile.d` | The last, which covers `#!/bin/bash -l`. A new entry in a host directory makes the sandbox mount each of its files separately, which hides later changes |
| The unit that steps lease | Slots; CPUs | CPUs. A job of `-n 1 -c 8` commonly runs `mpirun -n 8` |
| Uneven nodes, such as 2, 1 and 1 tasks | Wait for an even layout; describe any layout in the guest libraries; make each task a node for MPI | The last. It always fits, and costs shared memory only in such a step |
| The job's signals | The server forwards them; the agent signals the processes | The agent. A Go program cannot see who sent a signal, so a server could not tell `sbatch --signal` from `kill 0` in the script |
| A step that a task starts | Wait; share CPUs | Share, because it would wait for its own parent |

## Measurements

Four vCPUs of a busy machine. [performance.md](../docs/performance.md#steps) has the start times: an MPI step takes 0.17 to 1.28 times as long as under `mpirun`.
A step of `/bin/true` took 27 to 32 ms against MPICH's 7 to 9. In one run of 32 ms, the medians were:

| Part | ms |
|---|---|
| `mpirun` loads and executes `gang`, whose initializers run up to this package | 16.4 |
| Signal handlers; the command line | 1.3; 0.6 |
| The lease | 1.1 |
| Connections to the 4 servers | 3.1 |
| The tasks' environments and their messages | 1.3 |
| The servers start the tasks and report their exits | 6.1 |

Go initializes, of the packages whose imports are done, the first by name. This package imported gRPC through `guestenv` and `vnet`, which put etcd and Prometheus before it. Without those two imports a step takes
23.7 and 23.8 ms, against 27.0 and 29.4 in alternating runs. **The target of twice `mpirun` is still missed**, and no trimming reaches it: the executable needs 7.5 ms to get to this package, which is all of `mpirun`'s time.
A client in the guest library that hands its arguments and streams to the resident server would, by an estimate of 12 ms. It was not built, because descriptors would be in transit during checkpoints.

Four ranks of a trivial MPICH program, three runs of each kind with five checkpoints:

| | Ranks | A step under `--once` |
|---|---|---|
| Pause of the later checkpoints, ms | 20 to 43 | 42 to 75 |
| First checkpoint, MiB | 25 | 77 |
| Later ones, MiB | 0 to 1 | 1 |

The difference is a server of 5.5 MB and up to 12 threads in each slot, the launcher, and one compressed copy of `gang`. A server in C would remove most of it.

A script of 300 steps, with overlapping ones and three MPI libraries, ran under a loop of checkpoints, moves and restarts: 156, 155 and 38 of them with one slot in
each VM, and 135, 135 and 33 with two. Both outputs were complete and equal. Six captures were refused and repeated, because a task was between `vfork` and `execve` or a PMI connection was not accepted yet.

TELEMAC 9.0's unchanged `telemac2d.py --ncsize=4`, on a mesh of 20,301 nodes, gave the result file of a plain run through a move and a host crash.

## Wrong guesses

- The first design let the script's background processes finish, as those of a rank do. Slurm kills them, and scripts rely on that to end their monitors.
- The straggler detector seemed to need no change, because it ignores samples without MPI. But it kept each rank's history and the job's pace from step to step. In the
  simulation a slower second program, beside harmless load, was named, and so was an idle slot. A sample's epoch could not mark a new step, since a move changes it too, so samples now carry the guest's process ID.
- Open MPI names its shared memory after a job number, which was always 1. Two steps in one VM would have shared those files. This was found by reading, and each step has its own number.

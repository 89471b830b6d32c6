# The cost of launching, cutting and restoring a tiny rank

The targets are for 1,024 ranks on 32 CPUs: a launch in 12 s, a pause of 0.3 s and a restart in 6 s. That is 375, 9 and 187 ms of CPU time for each rank.
`bench/wide/wide.py --profiles DIRECTORY` records `perf` for each phase. Local figures are from 128 ranks of MPICH 5 on 4 CPUs of a machine with a load average of 60 to 75, where
equal runs differ by 30%. So most gains below are shares of one profile before and one after, and not wall times.

## Where it went

| ms for each rank | Launch, 128 ranks | Launch, 1,024 on an idle machine, after the first three changes | Restart, 128 ranks |
|---|---|---|---|
| All | 522 | 542, and 297 idle | 239 |
| The first cut, which fell into `MPI_Init` | about 130 | | |
| Collapsing huge pages and populating staging memory | 108 | 28 | |
| The model | 104 | 145 | 10 |
| Launcher and init | 76 | 115 | 70 |
| Polling the mount table and directories | 23 | 18 | 9 |
| PMI in the agent | 4 | 41 | |
| Keeping and loading pages | | | 66 |

Nothing dominates. A third of the CPU time of 1,024 ranks is idle. My guess is the kernel's locks for network devices, sysfs and cgroups, which 37 agents share here; it is not measured.

## Changes

| Change | Gain by itself |
|---|---|
| The first cut waits four times as long as the launch took, if that exceeds 2 s | Launch 13.6, 9.8, 13.6 s against 20.4, 19.2, 16.1 s, alternating. The next checkpoint cost the same in both (210 to 270 ms against 180 to 310), so the early cut had saved almost nothing that lasted. The cost: unsavable state shows later in a job that is slow to launch |
| A sandbox lacks the mounts of the host's other VMs | Two fewer mounts for each VM of the host, in each sandbox. With 128 on a host: launch 13.6, 9.8, 13.6 s against 14.0, 12.6, 15.2; restart 7.8, 7.3, 12.1 s against 7.7, 10.2, 37.7. That is within the noise, and it adds 1 ms to each start |
| The mount table is read only if a mount point has changed, and the init collects garbage less often | With the previous row, polling fell from 23 to 9 ms in a launch, and the init's share of a cut from 2.8 to 1.9 ms |
| `/sys/devices/system` is the host's mount, with its cache of names | hwloc's `openat` from 29 to 11 ms; unmounting sysfs from 3.5 to 1 ms. In the guest, `MPI_Init` took 56, 63, 63 ms against 69, 55, 74 |
| VMs that start together share the search for named pipes | From 9 to 2.5 ms in a restart, and from 8 to 5 in a launch. The total did not change measurably |
| PMI parses without regular expressions | 6 ms with 1,024 ranks in the profile. `BenchmarkGet` shows no gain, because wake-ups take nearly all of its 100 µs |

A sandbox cannot unmount single inherited mounts, because its user namespace locks them. So the VMs' directories are below one mount, which the launcher detaches in a namespace of its own.

## 1,024 ranks against the release

b55ae3e and 6ceda774 alternated three times on an idle machine with 32 CPUs. [The table](../docs/performance.md#a-wide-job-of-real-ranks) has the method and each figure.

- The first run of each version ended when its first `gang checkpoint` exited with 1. Only the end of the output was kept, which lacks the message, so the cause is not known.
- The gain in the launch of 128 ranks does not show here: 24.2 and 21.9 s against 21.1 and 23.7 s. Nor is the restart faster: 21.5 s twice against 25.2 and 17.9 s.
- The pause is longer, 1.03 and 0.89 s against 0.76 and 0.81 s, and a rank costs 36.1 MiB against 31.8 and 31.9. Neither is traced to a change.
- A whole run, with the cluster's start and end and three requested checkpoints, took 126 and 123 s against 153 and 156 s, and 2,508 and 2,378 s of CPU time against 2,777 and 2,829 s.
  That gain lies outside the timed phases, and is not traced either.

## What remains

- **MPICH gets every other rank's address with one request each**, also under `mpirun`. With 1,024 ranks that is about 120 ms for each, with the wake-ups. Its PMI client is not exported, so the guest library
  could only answer by intercepting `read` and `write`, which would hang a client that polls. Not built.
- **A `connect` tests each descriptor of the caller** for duplicates and epoll registrations, which Linux does not list for a file. With an MPI that connects all pairs, that is 31 of 400 ms at 96 ranks, and grows
  with the square of the ranks in each rank. Observing `dup` and `epoll_create` would avoid it, and cost every other program. Not built.
- **Two starts of the binary** take about 20 ms, for the Go runtime and the packages that are initialized first. A permanent launcher would save half.
- `pivot_root` visits every thread of the machine: 2 ms with 128 ranks and 8 with 1,024, and the init has 15 threads.
- A cut is spread over the ranks' kernel state, `smaps`, host paths and staging, at 1 to 4 ms each.
- A restart of 1,024 ranks spent 160 ms for each in direct compaction, while it copied kept pages into staging memory that was not resident.

With 8 ranks in each VM, 128 ranks took 410 ms each to launch, 30 for a checkpoint and 97 to restart. With MPICH 4, which connects all pairs, 96 ranks took 400, 44 and 270.

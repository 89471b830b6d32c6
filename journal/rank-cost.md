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

- The first run of each version ended when its first `gang checkpoint` exited with 1. Only the end of the output was kept, which lacks the message, so the cause was not known. [It was found later](bug-checkpoint-gives-up-on-stalled-manager.md).
- The gain in the launch of 128 ranks does not show here: 24.2 and 21.9 s against 21.1 and 23.7 s. Nor is the restart faster: 21.5 s twice against 25.2 and 17.9 s.
- The pause is longer, 1.03 and 0.89 s against 0.76 and 0.81 s, and a rank costs 36.1 MiB against 31.8 and 31.9. Neither is traced to a change.
- A whole run, with the cluster's start and end and three requested checkpoints, took 126 and 123 s against 153 and 156 s, and 2,508 and 2,378 s of CPU time against 2,777 and 2,829 s.
  That gain lies outside the timed phases, and is not traced either.

## The limit

These figures are from a machine with Linux 7.3 and a load average of 25 to 290 from other work, which also creates namespaces. CPU times are those of 4 CPUs, where equal runs differ by up to 20%.

| ms of CPU time for each rank, at 192 to 256 ranks, before the changes below | Agent | Launcher and init | Model | Sum | 1,024 ranks on 32 CPUs would need |
|---|---|---|---|---|---|
| Launch | 78 | 32 | 56 | 167 | 5.3 s |
| Pause of the second cut; of the third | | | | about 20; 11 | 0.6; 0.35 s |
| Restart | 84 | 38 | 7 | 130 | 4.2 s |

So CPU time would meet the targets of the launch and the restart. At 1,024 ranks the launch took 33.7 s, with 38% of the CPUs idle, and from 17 to 31 s the job computed almost nothing. **The rest is waiting for the kernel.**
Ranks that spin are not the cause: they block in PMI's barrier, and a restored rank is frozen until all are loaded.

| Machine-wide lock | Threads that waited, at the peak of a launch of 384 ranks | Who takes it |
|---|---|---|
| rtnl | 282 ranks, 21 inits | `MPI_Init` calls `getifaddrs` 8 times; an init configures three links; the end of any network namespace |
| That of sysfs | 76 ranks | hwloc opens 1,100 files; each new or removed link writes |
| That of mounts | 32 inits, 17 threads of agents, and 22 of agents in a cut | About 290 calls for each VM; each read of a mount table |

The worst holder of rtnl is the kernel's removal of a network namespace. For each sysfs file of its links, it searches the inodes of every mounted sysfs (`__kernfs_remove`, `ilookup`), and each VM has one.
With 1,024 VMs beside tests that kept ending namespaces, that worker was busy about half of the time, and a launch had not ended after 100 s. Every other VM of the machine then took 45 s to start.
A restart ends and creates 1,024 namespaces at once, so it should meet the same cost, which grows with the square of the VMs of one kernel; I have no profile of that. Whether Linux 6.18 does this is not checked.

## Further changes

| Change | Gain by itself |
|---|---|
| The guest library fetches hundreds of PMI values with one request | With 1,024 ranks, the gets took 16 ms for each rank in the agent and 5 in the model, besides wake-ups. The agent's part fell from 3.7 ms with 256 ranks to 0.5 with 192. A rank of 4,920 now makes about 20 requests |
| Ranks under 64 MiB are not collapsed into huge pages | 8 ms in a launch of 256 ranks and 17 with 1,024. I had expected it to end the stall of 13 s, because a collapse waits for all CPUs, and the commit says so. The later stalls were in rtnl, so that one probably was too |
| All VMs are built before any rank starts | **No gain shown.** 192 ranks launched in 10.0 s against 9.2 s, once each. It keeps the job's own writers of the three locks away from `MPI_Init`, but all VMs then exist during it, which makes others' namespaces dearer to remove. The launch that did not end had this change; one of b55ae3e, without it, had not ended after 50 s |
| /proc is protected with 50 calls in place of 150, and a covered mount is not looked up 1,000 times | 0.1 and about 1.5 ms, and 100 fewer acquisitions of the mount lock for a job of root |
| Snapshots share one read of the agent's mount table | At most 0.5 ms in a pause at 256 ranks. The table grows with the host's VMs. No gain while other work changes mounts |
| The cache of mapping flags works again | From 2.0 to 0.1 ms in each pause after the first. The guest library's read-only mapping of the identity table had disabled it in every rank, so large ranks gain too, which is not measured |

The first version of the prefetch sent its request to whatever served `PMI_FD`. Hydra, in a job of one rank, aborts on an unknown command. The agent now announces the command in its reply to `get_maxes`.
Building the VMs earlier also made the step `Start` short, and the first cut then fell into `MPI_Init` again: 220 ms for each rank in place of 160. Its delay now counts both steps.

## What remains

- **One sysfs for each VM**, as above. A read-only mount of the host's, with generated files for `eth0`, would remove that term and most waits for sysfs. It changes what UCX and libfabric read, and was not built.
- MPICH asks for `PMI_hwloc_xmlfile`. A topology from the agent would save about 20 ms of a launch with 32 CPUs. Not built.
- Each VM's `/etc/hosts`, the plan in `Presave` and placement still grow with the job. With 1,024 ranks, the first took 0.8 ms for each, and the scan in `connect` 1.7; the others are not measured. TLS handshakes take 10 of the 200 ms of a first checkpoint.

- **A `connect` tests each descriptor of the caller** for duplicates and epoll registrations, which Linux does not list for a file. With an MPI that connects all pairs, that is 31 of 400 ms at 96 ranks, and grows
  with the square of the ranks in each rank. Observing `dup` and `epoll_create` would avoid it, and cost every other program. Not built.
- **Two starts of the binary** take about 20 ms, for the Go runtime and the packages that are initialized first. A permanent launcher would save half.
- `pivot_root` visits every thread of the machine: 2 ms with 128 ranks and 8 with 1,024, and the init has 15 threads.
- A cut is spread over the ranks' kernel state, `smaps`, host paths and staging, at 1 to 4 ms each.
- A restart of 1,024 ranks spent 160 ms for each in direct compaction, while it copied kept pages into staging memory that was not resident.

With 8 ranks in each VM, 128 ranks took 410 ms each to launch, 30 for a checkpoint and 97 to restart. With MPICH 4, which connects all pairs, 96 ranks took 400, 44 and 270.

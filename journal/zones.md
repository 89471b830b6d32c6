# Zones

## Problem

Several agents of a local cluster start in one cgroup, on v1 or v2, with or without the right to create
cgroups. Each must still separate ranks from batch work, and must say what is in force.

## Decisions

These come from the kernel's interfaces, not from comparisons. The alternatives were not measured.

- **Control files are written directly.** Every setting is read back, and one `cgroup` type with a v1 and a
  v2 file name for each setting covers both. The fallback is the same type with no directories.
- **The zones are siblings, not children of one host group.** Under a common parent, commodity load would
  take a part of the weight with which ranks compete against other programs.
- **On v2, only `gang` processes are moved into a leaf.** Moving a login shell or another service would
  enable controllers in more cases, but changes processes that are not ours.
- **A throttle is a quota where possible.** `SIGSTOP` is visible to the programs of other schedulers, and
  outlasts a killed agent. The I/O limit has a floor, so that a throttled writer releases file system locks.
- **Noise is time that is neither idle nor the host's own work.** So it shows on a host without ranks,
  where there is no run-queue delay to read.

## Measured

`GetSignals` takes 0.03 to 0.06 ms on an idle machine without ranks (`BenchmarkGetSignals`).

`bench/zones` runs storms beside a job. Its first version compared
plain step times, which differed by up to 8% either way between two quiet windows. Dividing by the CPU time of the model's arithmetic
brought that to 1%.

## The commodity zone's memory

The limit was the machine's memory less the reserved zone's, which left nothing for staging memory, the agent or the kernel. A full
reserved zone and a memory storm would then exhaust the machine, and the kernel kills the largest process, which is a rank or the agent.
This was found by reading. A storm in QEMU did not show it, because its ranks used little of their reservation. The limit now leaves
both out, and batch jobs have the highest `oom_score_adj`, which also covers several hosts on one machine.

## Two ranks on one CPU

With more hosts than CPUs, `gang up` gives several hosts the same CPU. The scheduler took the quietest hosts, which were those on the
quietest CPU, so it put a whole job there. Noise on that CPU then slowed all ranks alike and named none. Hosts with the same address
and the same first CPU now get a job's ranks last. The noise test passed 5 of 5 runs on two CPUs without the migration that its set-up had needed.

## The CPU weight

Ranks had the weight of ordinary processes, so any unregistered program took a fair share of their CPUs. All runs here are on separate virtual
machines of 8 vCPUs with cgroup v1, whose network is a user-space tunnel at nice -10.

The first design (706bd93, removed in 2d3a068) gave the reserved zone and the agent the highest weight for good. It stopped storms, but a job of 12 ranks
on two machines had a quiet step of 78 ms against 67 ms for 31b3b2c, and one step took 5.5 s during a save. Changing the weights every 2 s
within one run, with about 185 steps for each row, confirmed the cost:

| `cpu.shares` of the zone, and of the agent | Mean step | Longest step |
|---|---|---|
| 6,144 (six processes), 1,024 | 85.2 ms | 161 ms |
| 6,144, 262,144 | 88.4 ms | 185 ms |
| 61,440, 61,440 | 90.6 ms | 142 ms |
| 262,144, 1,024 | 92.4 ms | 1,161 ms |
| 262,144, 262,144 | 94.8 ms | 170 ms |

The likely cause is that a rank which polls outweighs the tunnel for whose packets it waits. Kernel workers and other network daemons are in the same position.
So a slot's weight is now raised only while its CPU has competition. The first trigger, 30% of the CPU, missed a storm in one session,
because its threads share one weight and take less than that from each rank. The second trigger is that foreign work also fills the commodity CPUs.

| Step time under an unconfined CPU storm, at equal CPU speed (two windows on each of three machines) | Range |
|---|---|
| 31b3b2c | 1.06 to 1.13 |
| Highest weight for good | 1.00 to 1.02 |
| Raised at 30% of a CPU | 1.07 to 1.14 |
| Raised at 30%, or on overflow (chosen) | 1.00 to 1.03 |

In three alternated pairs of runs, the chosen design had quiet steps of 71.9, 73.3 and 72.5 ms, and 31b3b2c of 68.8, 70.2 and 74.8 ms. The tunnel does trigger it during a save,
for one to six slots of a host, and the weights were normal again within about 12 s. Its own effect on a save is not measured. On cgroup v2 the packaged unit's weight is
permanent, because systemd owns it. That is not measured either; with a partition, other programs are off the ranks' CPUs anyway.

## Re-pinning is a permutation

A slot owns indexes into the list of reserved CPUs. A move to a free CPU, an exchange with the commodity zone and the return all swap
entries of that list, so none can overcommit the zone, and the ledger needs no change. An exchange that moves a busy rank and a busy batch
job took 0.9 to 1.4 ms on four virtual machines with cgroup v1 (`BenchmarkExchange`). With 12 ranks on two machines and a real-time thread
that took half of one rank's CPU, the rank had a new core 0.8 s after the onset (one episode).

Requiring a measurably quieter target was not enough by reasoning: work of normal priority gathers on the cores without ranks, so these
look noisy although the work would leave. Such a core is tried if another rank of the host is undisturbed, unless a rank has left it within a minute.

## The partition excludes the agent

A cpuset partition of the reserved CPUs also locks out the agent, which copies memory on the CPUs of frozen ranks. So the partition is
dissolved for that time. Its cost in a pause is not measured, because cgroup v2 runs only in emulation here. A local partition needs every
ancestor to be one, which would take the commodity CPUs from the system as well; a remote one (Linux 6.7) does not.

Memory is moved with `migrate_pages` and not bound with `cpuset.mems`. A binding kills a rank whose node is full, and does not apply to pages
that the agent writes during a restore.

## The speed probe

One probe takes 1.0 to 1.2 ms, or 0.06% of a core. Four equal virtual machines gave 3.3 to 4.2 Gflop/s and 17 to 29 GB/s in bursts of probes. The first thresholds,
85% and 65% of the median, would have called two of three hosts slow, so those differences now only break ties.

## Not tested on a real kernel

No test machine has resctrl, so the cache partition is tested against plain files only. cgroup v2, SMT and NUMA run only in QEMU. No test machine counts cache misses, so that
counter is tested with page faults.

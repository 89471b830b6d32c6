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

`GetSignals`, with its memory probe, takes 0.32 ms on a loaded 32-vCPU machine (`BenchmarkGetSignals`), or
0.3% of a core at 10 calls a second.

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

## Not tested on a real kernel

No test machine has resctrl, so the cache partition is tested against plain files only. cgroup v2 runs only in QEMU.

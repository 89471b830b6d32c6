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

## Not tested on a real kernel

The test machine has its controllers on v1, and no resctrl. cgroup v1, v2 without controllers and the
fallbacks are tested with real processes. The v2 control files and resctrl are tested against plain files
only, and the move into `gang-agents` not at all.

# Step time on quiet hosts

## Problem

A latency-bound step took 1.11-1.13 times as long as under `mpirun` over TCP, by medians of five separate runs that themselves
differed by 30%. The target is 1.01. All figures are from KVM guests on AMD EPYC with loopback TCP and MPICH 4.0.2, unless stated.
One exchange takes about 13 µs there, so 1% is 130 ns.

## Measuring

Each virtual CPU drifts on its own within seconds, so neither consecutive runs nor a control on other CPUs cancel it. All jobs of a
comparison now exist at once and take turns on the same two CPUs, in slots of 55 ms. What remains is a spread of 2 to 10% between
launches of one variant, so a figure needs dozens of launches. With this method the unchanged code measured 1.022 +- 0.005 (6
launches) and 1.041 +- 0.007 (50). Most of the 11% was noise, and so was the guest library's share of 4%, which came from a profile: time in
the polling wrappers is mostly time that the rank would have waited anyway.

## Parts

Each variant adds one thing to `mpirun` through a preloaded library. Cells give the median ratio and its standard error.

| Variant | 50 launches, busy machine | 432 launches, 8 comparisons at once on 32 CPUs |
|---|---|---|
| A seccomp filter whose result is cached for every call | 1.013 +- 0.008 | 1.017 +- 0.006 |
| The same with a rule on the flags of `sendto` | 1.031 +- 0.007 | 1.021 +- 0.006 |
| The stream monitor's second epoll registration | 1.012 +- 0.007 | 1.003 +- 0.006 |
| The guest library | 1.011 +- 0.007 | 1.006 +- 0.006 |
| The ranks' UCX settings | | 1.002 +- 0.007 |
| A preloaded library that does nothing | 1.007 +- 0.008 | |
| `gang` | 1.041 +- 0.007, with the rule | 1.019 +- 0.008, without it (216 launches) |
| `gang` without the guest library | | 1.024 +- 0.009 (216 launches) |

The filter is the largest part, even when it never runs: any filter sends every system call through the kernel's slow entry path.
`SECCOMP_FILTER_FLAG_SPEC_ALLOW` was already set. The design needs the filter, so about 1.017 is the roofline on this kernel.

The first column suggested that the rule on sends costs 2%, and its commit says so. The second puts it at 0.4%. The rule stays
removed: the guest's network namespace disables Fast Open, and a socket that counts as connected refuses it. A socket from a
non-blocking `connect` does not count as connected until `connect` is repeated; the test fails without that step.

## Outright gains

| Option | Ratio by itself | Decision |
|---|---|---|
| `FI_TCP_MAX_INJECT=1024`, MPICH 5 with OFI | 0.583 +- 0.007 | Kept. `strace` showed a 16-byte acknowledgement for each message above 128 bytes |
| Answer every second `epoll_wait` with the previous event, without a system call | 0.949 +- 0.006 (0.915 for 7 of 8) | Rejected. It reports readiness that may be false, and UCX 1.13 crashes on `EAGAIN` inside a large message (staying-rank-crash.md). A version that receives ahead into a buffer would make results depend on the guest library |
| Reno in place of this kernel's default, BBR | 0.983 +- 0.006 | Rejected. It overrides the operator's choice, and the gain belongs to this kernel's default |
| Raw system calls in place of libc's cancellation points | 1.009 +- 0.008 | No gain |
| `pause` instructions after an empty poll | 0.979 +- 0.009, as the wrapper alone in that run | No gain |

These were prototypes of a few lines in a preloaded library, outside the repository.

## Result

`bench/speed quiet step` gives 1.04 for MPICH 4, above the 1.02 of the second column; the parts sum to 1.03. Runs that shared a machine
with two 256-rank jobs gave 1.03, 1.07 and 1.08 (12 launches each). The target is missed by about 0.3 to 0.7 µs for each exchange.

## On separate machines: the cost of blocking

A quiet step of 256 ranks had taken 1.14 times that of MPI over TCP, and one of 24 ranks 1.12. Consecutive runs could not confirm that: on four
separate virtual machines, plain MPI's own step wandered between 64 and 100 ms from one 10 s run to the next. The 24 ranks of a prototype outside the repository
therefore took turns by the wall clock, one second each: under `mpirun`, under `gang` blocking after 2 ms of waiting, and in the same job polling
throughout. A step had 8 halo exchanges, 7 Allreduces and fixed arithmetic, and took 148 ms under `mpirun`.

| Ratio to `mpirun`, with its standard error | 26 rounds | 23 later rounds in the opposite order, at 111 ms |
|---|---|---|
| Blocking after 2 ms | 1.30 +- 0.04 | 1.12 +- 0.04 |
| Polling | 0.98 +- 0.04 | 0.99 +- 0.03 |

The other job's turns would have looked like noise, so remedies and the raised CPU weight were off.

The 2 ms came from a wake-up of 50 µs, measured on one machine. With round trips of 2 to 3 ms most waits exceed it. The likely cause of the rest is that the virtual CPU halts, and a
busy hypervisor takes milliseconds to run it again; we could not observe the hypervisor. Each hop of a collective pays that, so the loss should grow with the rank count. A rank on dedicated CPUs now polls for 100 ms.

Wrong guesses on the way:

- Four consecutive pairs of runs showed no gain from polling (131, 111, 88, 84 ms against 118, 114, 88, 91). Drift hid it, and that build gave ranks the
  top CPU weight, which delayed the machines' network tunnel (zones.md).
- Other hosts than `mpirun`'s: the gap stayed with no spare hosts.
- The agent: it took 3 to 5% of a core outside the reserved zone. It ran in `mpirun`'s turns too, so this method does not measure it.

`connect` tests every descriptor number with `kcmp`, to find duplicates and epoll registrations. A scan of 1,024 numbers with 523 open took 2.6 ms on a loaded machine. With
255 connections a rank and tables half as full on average, six ranks should cost their agent up to 2 s of CPU, once. A hint from the guest library would avoid it, but would make a
socket's correctness depend on that library, so the scan stays.

# Noise that is defined by what it does to plain MPI

## Problem

The night's noise cost plain MPI 0 to 6% with 18 ranks of 768 MiB, and no rank moved in six runs. Such a benchmark cannot show whether the remedies work.
The goal is two levels, which leave plain MPI a goodput of 0.75 to 0.85 and of 0.45 to 0.55.

## Design

- One parameter, the coverage, sets the level. Each workload has its own, because their sensitivities differ by a factor of three.
- Kinds, hosts and durations are shuffled in blocks of six. A run has only tens of episodes, so independent draws would let the seed decide its goodput. They were not tried.
- The median episode lasts 30 s. It first scaled with `--duration`, but then no move could pay in a short run. Plain MPI is calibrated with short episodes, which should not change its speed within one.
- The static cpusets are affinity masks. The programs never change theirs, so a cgroup would add nothing.
- The workloads are settings of `shallow_water`. Their quiet steps take 60 ms (`mixed`), 125 ms (`memory`) and 20 ms (`latency`).

## First runs

Plain MPI in `dense`, on 32 idle AMD EPYC CPUs, with `--duration` of 10 to 14 s. Each cell is a coverage and its goodputs, one seed each. All output was equal.

| Commit | Real-time share | Workers | `mixed` | `memory` | `latency` |
|---|---|---|---|---|---|
| bd3f141 | 50% | 4, not pinned | 0.25: 1.09, 0.85, 0.93, 0.96; 0.8: 0.92, 0.77, 0.82, 0.82 | 0.25: 0.92; 0.8: 0.86 | 0.25: 0.92; 0.8: 0.54 |
| 4462704 | 67% | 8, not pinned | 0.25: 0.96, 0.88; 0.8: 0.80, 0.77 | 0.3: 0.91, 0.90; 0.9: 0.78, 0.77 | 0.15: 0.94, 0.94; 0.5: 0.68, 0.75 |
| e39e97d | 80% | 16, pinned | 0.22: 1.14, 0.99; 0.62: 0.76, 0.71 | 0.26: 0.97, 0.90; 0.72: 0.81, 0.83 | 0.15: 0.89, 0.87; 0.42: 0.67, 0.57 |

Values above 1 come from the reference: it lasted 2 to 5 s, and the first run on a fresh machine was up to 29% slower than later quiet steps.

The coverages then extrapolated the last row linearly: 0.45 and 1 for `mixed`, 0.72 and 1 for `memory`, 0.24 and 0.58 for `latency`. Only the light one of `memory` was measured in its range.

At fa3cfd5, one run each with `--duration 32s`, a new seed and a coverage of 1 gave **0.56 for `mixed` and 0.62 for `memory`** (0.46 and 0.55 against their own few quiet steps).
The extrapolation had predicted 0.75 for `memory`, so longer episodes seem to cost more, and the light coverages may be too high for long runs.

## Wrong guesses

- Half of a CPU does not halve a memory-bound job's speed. Probably the slowed ranks get the bandwidth that the waiting ones leave, because all hosts share one memory bus.
- Unpinned programs hardly harmed a rank: 8 workers got under 2 CPUs in most runs. The suspect was the kernel's load balancer, so the workers are now pinned.
  But 16 pinned workers also got only about 2.2 CPUs, where fair shares would give 6. So that was not the cause, or not the only one.
- A model with fair shares predicted 0.5 for all three higher coverages of the last row. The median episode lasted 0.4 s there, which is three steps of `memory`, and includes the start of 16 processes.

## Calibration

The programs got so little CPU time because of autogrouping: all workers were in one session, and each rank in its own. With a session for each worker, they get 23 to 36% of their demand.
At 31a1c0f, with episodes of 1.5 s and one seed each:

| Workload | Coverage: goodput | Speed under real-time load; under a batch job | Light and heavy coverage |
|---|---|---|---|
| `mixed` | 0.55: 0.47. On a disturbed server, 0.15: 0.87 and 0.45: 0.47 against their own quiet steps | 0.26; 0.37 | 0.17, 0.52 |
| `memory` | 0.6: 0.57 | 0.44; 0.46 | 0.24, 0.78 |
| `latency` | 0.4: 0.41 | 0.04; 0.13 | 0.12, 0.33 |

The coverages follow from those speeds and the chance that neither sequence is active on a host with ranks. Only `mixed` at 0.52 was confirmed, with a new seed and episodes of 30 s: 0.48.
They were fixed after two runs of `gang` at a coverage of 0.6, and use none of its results.

On one machine, the manager lost its leadership twice while the hosts saved to the same disk, and moves waited up to 4 s for it. Its directory is now in memory there.
[direct-moves.md](direct-moves.md) has the breakdowns of `gang`.

## Runs that failed

- A run of `cpusets` hung, and the next could not reach the same host. The suspect is a real-time thread that spun in the Go runtime for one of normal priority. That load now has its own process, and twelve later baselines ended.
- At 1c4fea5, 2,450 steps of `noise:heavy` with seed 101 had not ended after 215 s, of which they need about 160 s when quiet. The ranks were still busy. The machine's CPUs had waited 286 s for the hypervisor's, against
  0.2 to 18 s in most runs. The run printed no step times, so a slow machine and a slow product cannot be told apart.

## Next steps

1. Run whole blocks of six episodes, which take 7 minutes at the heavy level. A run of 150 s meets two or three outside episodes, so its seed decides its goodput.
2. Confirm the coverages of `memory` and `latency`, and calibrate MITgcm.
3. Add paired confidence intervals, and print the steps so far when a run is interrupted.

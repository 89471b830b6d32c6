# Straggler detector

## Problem

A rank slowed by 20% must be named within 1 s, and a rank that merely has more work must never be.
Both spend longer outside MPI while their peers wait, so timing alone may not separate them.

The sections down to "Simulated only" are about the first detector, a fixed window (commit 142074b has it, with its
traces and their recorder). The current one is from "Real contention" on.

## Traces

There were two recordings of `shallow_water` under MPICH 4.0.2's mpirun over
loopback TCP: 3 ranks, one CPU each, 55 ms steps, a sample every 100 ms. The machine was a 32-vCPU KVM
guest (AMD EPYC, Linux 6.18) with a load average of 10 to 30 from other work. The ranks ran at nice -20
to keep that work off their CPUs.

- `pinned_noise`: 200 episodes of 1.3 s, each a busy loop pinned onto one rank's CPU. 107 raised the
  step time from 55.1 to 65.7 ms (19%), 52 to 81.8 ms and 41 to 108.6 ms.
- `moving_imbalance`: 150 s without noise, with 50% extra work that passes all ranks in 100 steps.

## Options

All three use a 0.6 s window, and require the effect in each third of it.

| Detector | Named within 1 s | False, with noise | p50, p99 | False, with imbalance |
|---|---|---|---|---|
| Time outside MPI, against the median rank | 200 of 200 | 1 | 531, 803 ms | 62 |
| Its growth since the rank's own history, against the median rank | 186 of 200 | 11 | 541, 1056 ms | 61 |
| Time lost by evidence from the host, if it delays the job | 198 of 200 | 0 | 690, 1014 ms | 0 |

The third became the product: the others name a rank every
2.5 s in a quiet job. It is slower because it confirms a finding for another 0.2 s. It named the other
two episodes after 1.01 and 1.16 s. In both, the step time over the episode was well below that of
their level (63.7 and 78.1 ms), so the busy loop probably started late. That was not verified.

## What failed

- **Thirds alone.** In a simulation with spikes, two spikes and a 200 ms burst could fill all thirds:
  1 false detection in 20 episodes at 256 ranks. The confirmation removed them, and raised the simulated
  median latency from 500 to 700 ms.
- **Output phases by byte rate.** The baseline learned a slow output phase within a second, and the rest
  of the phase looked like I/O noise. Bytes and work are now both taken per unit of progress.
- **One throttle as proof.** In a simulated hour of abrupt moving imbalance and random batch jobs, the
  imbalance sometimes moved on during a throttle, which then looked effective and led to migrations. A
  move now needs two effective throttles in a row. That hour still had 49 false detections. Accepting
  commodity load that was harmless for one window cut them to 20, each with one throttle and no move.
- **A baseline that skips slow windows**, in the second detector: it only drifts down. Recall was 0.30.
- **Single probe results.** The memory probe read 290 to 1,400 ns in a quiet job. With huge pages and the
  minimum of three results, it read 180 to 350 ns. The two changes were not measured apart.
- **Steps by call site.** Behind the Fortran bindings, a hash of return address and stack depth counted
  2 or 3 steps for each. Counting long gaps between calls gave the right rate.

## Simulated only

Steal, memory, I/O and commodity cache noise (200 episodes each), 256 ranks (20 episodes), programs
without collectives, idle writers and 1 s steps were evaluated only in `simulation_test.go`, a model
written together with the detector. All have precision and recall 1.0, with a p99 of 700 to 800 ms at
50 ms steps. The thresholds for memory and I/O are not calibrated against real noise.

One `Decide` for 256 ranks takes 1.5 ms (`BenchmarkDecide256Ranks`).

## Real contention

The first benchmark's "cache" and "I/O" noise ran on the rank's own CPU, so it acted by taking that CPU, and the thresholds for
memory and I/O had never met the real thing. `bench/episodes` now has neighbors on other CPUs, and ranks that are bound by memory
(three sweeps of 256 MiB a step) or by the disk (32 direct reads). Every run records the detector's input, so the rest was done
offline. All machines were 8-vCPU KVM guests (AMD EPYC) on shared servers.

The ground truth is the job's own step time, because the effect of a memory load cannot be set. It depends on which physical cores the
virtual CPUs happen to be on: six threads slowed a sweep by 14% and, some seconds later, by 104%. Without any load, the sweep
changed between 11 and 20 ms for seconds at a time.

### Where to probe memory

A small program timed a 256 MiB sweep and four probes, with 0, 2, 4 and 6 threads of load, on two machines. Typical rows, as ratios to the
quiet period before:

| Sweep | 64 KiB read, on the sweep's thread | 256 KiB read there, 0.5 ms later | 32 dependent loads there | 256 KiB read, on another CPU |
|---|---|---|---|---|
| 1.13 | 1.14 | 1.20 | 1.13 | 2.5 |
| 1.19 | 1.23 | 1.08 | 1.07 | 1.2 |
| 1.63 | 1.54 | 1.36 | 1.17 | 2.2 |
| 2.25 | 1.76 | 2.07 | 1.33 | 2.7 |
| 2.72 | 2.48 | 2.89 | 1.30 | 1.9 |

The agent's latency probe was the worst of both: latency
hardly moves, and another CPU sees another bottleneck. So the guest library now reads 64 KiB three times on the rank's thread, and the agent's probe and
its 4 MiB are gone. Single probes still scatter by 30%.

On such servers the probe changes all the time, also for a job that does not depend on memory. With moving imbalance, one would soon coincide with the other. So the detector
regresses the job's work on the probe. The slope was 0.02 to 0.03 for the CPU-bound job, 0.12 to 0.16 for the disk-bound one and 0.43 to 0.69 for the memory-bound one. The limit is 0.25.

### Sequential tests

A window must be long enough for the weakest noise, and then needs a confirmation against bursts. A CUSUM with clipped increments needs
neither. Five recordings (`bench/episodes/testdata`, `--detector`), stragglers named in time, and detections while the job was not slow:

| Recording | Time outside MPI, against the median rank | The same, over the rank's own history | Sequential tests with evidence |
|---|---|---|---|
| CPU noise, with an idle writer rank | 26 of 27; 6 | 20 of 27; 40 | 27 of 27; 0 |
| Memory load on one machine | 8 of 20; 8 | 10 of 20; 12 | 15 of 15, and 5 named earlier; 0 |
| Disk load | 5 of 22; 0 | 6 of 22; 0 | 22 of 22; 0 |
| Disk load in the commodity zone | 0 of 5; 0 | 0 of 5; 0 | 5 of 5; 0 |
| Moving imbalance, no noise | 21 | 23 | 0 |

These recordings were used for tuning; docs/performance.md has other seeds. Timing alone is faster when it works (p50 0.21 s against 0.43 s), but it cannot
see noise that slows all ranks, as a shared disk or memory does. The window detector, with the new probe, named 0 of 7 memory stragglers on one machine for the same reason,
and CPU noise after 0.71 s (p50) where the tests take 0.45 s. Reports and decisions for 256 ranks take 0.28 ms in every 100 ms, against 3 ms.

What each change gained by itself, on the recordings:

| Fault | Change | Gain |
|---|---|---|
| The agent's CPU time was subtracted from the run-queue delay although it ran on other CPUs. A 17% loss read as 9% | Subtract only its rise, and what the rank has been seen to wait for | The 2 late ones of 135 CPU episodes came in time; slowest 0.60 s against 1.07 s |
| Steal time comes in steps of 10 ms for a whole host, and a rank that wakes often is charged 7% | Steal is evidence for slower work, not a loss of its own | 6 false detections in 100 s of the disk-bound job, then 0. The same edit raised the weight of long spans, which brought an eightfold slowdown from 1.28 s into time |
| A batch job slowed both hosts of a machine, and one rank's probe happened not to rise, so that rank seemed to set the pace | A memory-bound job blames a commodity zone that became busy, whatever its peers do | 1 late episode of 13 |
| A rank slowed by 40% as six neighbors started, and its probes read as before | A job that is measured to be bound by memory needs no slower probe then | 1 missed episode of 40 |
| A sleeping test program was named 1 s after its start, for memory | No comparison with the history in the first 15 spans, and memory explains only time on a CPU | Not measured apart |
| A steady loss of 8 to 12% was reported every few seconds | An episode lasts while there is any loss | Simulated: one event |

### Wrong guesses

- Comparing every rank with its peers first. It hides noise that reaches all of them, so it now applies only where the program itself could be the cause.
- A memory load that allocates its own buffer. First touches took up to a second on these guests, so the onset was unknown and 4 of 10 episodes seemed late.
  The load now reads the page cache.
- Naming slow memory without a visible neighbor only once a minute, against the events that other tenants cause. It cut 13 such detections to 10 in one recording, and would
  hide real noise from another virtual machine. Not kept.
- On shared CPUs, a threshold of three mean deviations without an upper limit. One outlier at a checkpoint, and then the onset itself, raised it above a lasting
  twofold slowdown, which the history then absorbed. The end-to-end test on two busy CPUs showed it. The threshold now stays between 1.3 and 1.5 times the history.

### Open

- The work test advances only when a step ends, and one span counts for at most three. So a tenfold slowdown by the disk needs two steps of 0.6 s: 36 of 259 disk episodes were late for that reason on new seeds.
  The tuning recordings had shown one, at 1.03 s, which was taken for an outlier. Counting the time of an unfinished step would cure it. It was not tried.
- With 256 ranks on 37 machines, every third detection was of real contention that nobody injected, with a stall of 9 to 28%. Whether moving those ranks pays was not measured.

# Straggler detector

## Problem

A rank slowed by 20% must be named within 1 s, and a rank that merely has more work must never be.
Both spend longer outside MPI while their peers wait, so timing alone may not separate them.

## Traces

`internal/straggler/testdata` has two recordings of `shallow_water` under MPICH 4.0.2's mpirun over
loopback TCP: 3 ranks, one CPU each, 55 ms steps, a sample every 100 ms. The machine was a 32-vCPU KVM
guest (AMD EPYC, Linux 6.18) with a load average of 10 to 30 from other work. The ranks ran at nice -20
to keep that work off their CPUs.

- `pinned_noise`: 200 episodes of 1.3 s, each a busy loop pinned onto one rank's CPU. 107 raised the
  step time from 55.1 to 65.7 ms (19%), 52 to 81.8 ms and 41 to 108.6 ms.
- `moving_imbalance`: 150 s without noise, with 50% extra work that passes all ranks in 100 steps.

`go test ./internal/straggler -v -run RecordedTraces` replays them. `TestRecordTrace` records more.

## Options

All three use a 0.6 s window, and require the effect in each third of it.

| Detector | Named within 1 s | False, with noise | p50, p99 | False, with imbalance |
|---|---|---|---|---|
| Time outside MPI, against the median rank | 200 of 200 | 1 | 531, 803 ms | 62 |
| Its growth since the rank's own history, against the median rank | 186 of 200 | 11 | 541, 1056 ms | 61 |
| Time lost by evidence from the host, if it delays the job | 198 of 200 | 0 | 690, 1014 ms | 0 |

The first two are in `evaluation_test.go`. The third is the product: the others name a rank every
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

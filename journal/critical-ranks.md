# Whether the job waits for a slowed rank

## Problem

The detector knew each rank's loss from its host. It took the job's part of that to be the rank's busy share less that of the busiest quiet rank, which holds only if all ranks compute at once and then wait for each other.

| Shape | Error |
|---|---|
| A serial phase | Two ranks are equally busy at different times, so each seems to have slack |
| Independent groups, or ranks that work between tests | Some rank never waits, so every other seems to have slack |
| Ranks wait for the network in 95% of a step | A delay while polling counted as busy time. On separate machines, eight ranks were named for 9 to 23% around one save |

## Options

| Option | Objection |
|---|---|
| Find the last rank at each synchronization | Needs data in the program's messages, or clocks that agree. A short wait does not show it: `MPI_Isend` is always short. Not built |
| Find the groups from the communicators | Says nothing about serial phases or polling. Not built |
| Name every rank with a loss | Moves ranks with slack. Not built |
| **Compare the rank's own progress before and after its loss began** | Chosen. It needs no other rank, so no shape matters. It needs a history |

Progress has two measures. Calls are exact for a rank that polls, but a solver makes them in bursts. Computation a second is smooth, but a polling rank's fills its slack. The lesser fall counts.
If either has changed by more than the loss can explain, the program is in another phase, and the history is not used.

The old difference stays as a lower bound, without the delay while polling: it holds in any shape, and covers a history that other noise has spoiled.
Without a history, a rank beside a serial phase and a rank with slack can have the same counters. A free re-pin then decides.

## Judging a remedy for one group

With the stall fixed, a straggler in one of two groups was named and never moved, because the job's mean pace fell by less than 8%.

| Option | Result in the model |
|---|---|
| Divide the job's loss by the group's share of the calls | Two groups passed. With eight, the others' jitter exceeded the effect: a move came late, and a re-pin that had worked was `ineffective` |
| **Use the straggler's own pace if a fifth of the job's calls kept theirs** | All 20 seeds pass. The newest 60 spans keep each rank's calls |

The first was replaced before it was committed.

## Results

| Test | 63f684ac | Now |
|---|---|---|
| Modelled shapes whose slowed rank is re-pinned in time, in all of 20 seeds | 4 of 11 | 11 |
| The same, slowed from the start | 4 of 11 | 11 |
| Modelled shapes with slack that get no event | 4 of 5 | 5 |
| Recorded runs in which noise slows the job, and the rank is named in time | 1 of 8 | 8 |
| Recorded runs with slack that get no event | 4 of 4 | 4 |

A ninth slowed run, with four tasks in a slot, needs the new guest library. Recorded steps of 40 and 50 ms are named after 0.45 to 0.48 s, and those of 0.5 and 0.6 s after 3.1 and 3.7 s.
The models and the recordings were at hand while the rules were written. LAMMPS was not.

### LAMMPS

`test/regression/noise/lib/measure_lammps 17 0` ran three times for each version on 32 AMD EPYC CPUs of a shared server, with both versions and two quiet jobs at once. Noise took 17% of one of four ranks' CPUs for 4 s.

| | 63f684ac | 2433092d |
|---|---|---|
| Named, of 51 episodes; in each run | 43; 10, 16, 17 | 48; 14, 17, 17 |
| Within 1 s | 37 | 45 |
| Re-pinned | 41 | 48 |

The median was 0.5 s for both. In the three episodes that 2433092d did not name, the step was within 5% of that before, so those ranks probably had slack: these virtual CPUs differ in speed.
The step at the end of an episode was within 8% of that before it in 45 of 51. Steps without noise varied from 41 to 64 ms, so that says little about the other six.

On one busy Intel Xeon machine, 20 of 20 episodes were named after 0.43 to 0.72 s and re-pinned. Without noise there was no remedy in 7 minutes there, and no detection in 14 minutes on the first machine.
The busy machine had three detections in those 7 minutes, as its other CPUs became busy and the job slowed. A whole hour was not run, nor were MITgcm and ROMS.

### Cost

`BenchmarkReportInterval8192Ranks` has 4,096 hosts, and includes its model. These are alternating runs on a loaded machine:

| | 63f684ac | Now |
|---|---|---|
| ms for each 100 ms | 27.6, 27.2, 28.5 | 16.4, 19.9, 16.8 |

The new rules run only for ranks with a loss, but added about a tenth. A large job now compares its ranks every 0.35 s instead of at every evaluation, and the formulas take pointers. Those two were not measured apart. At 256 ranks both versions take 0.3 to 0.5 ms.

## Slow hosts

A rank that only had more work was named `slow-host` in four runs of a test, with all hosts on one busy machine. One slow probe sufficed, and the memory probe counted for any job until its sensitivity was measured.
The probes must now be slow for 30 s without interruption. `TestRankWithMoreWorkStaysOnAHostWhoseProbesVary` shows it; the real runs were not repeated.

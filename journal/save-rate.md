# The rate of a save

## Problem

Saves used 7 to 37% of a link of 10 Gbit/s, and on separate machines some ended just before their deadline. The first guess was that the deadline paces them. It does not: it is
a floor, which shows when the controller's rate has collapsed. A trace of the scheduler, with the time spent waiting for the rate, the window and the phases, found two other causes.

## The ranks' own messages lowered the rate

A message that fills the link delays each probe, and each such probe took 5 to 50% off the one rate. It recovers by 40% a second, so the link stayed idle while the ranks computed.
The benchmark's model has only small messages, and never showed this.

The table is from the simulated link of `TestSaveTakesWhatRanksLeaveOfTheLink`, at 100 MiB/s. Cells give the share of the rate that the rank leaves, and its slowdown, in percent, as the median of three runs.

| Computation; messages in sequence | One rate | Two rates | And a pause in bursts (chosen) | Both, also for short phases |
|---|---|---|---|---|
| 400 ms; 20 of 1 MiB | 3, 0.3 | 92, 0.3 | 92, 0.3 | 92, 0.3 |
| 60 ms; 3 of 1 MiB | 26, 4.1 | 86, 1.7 | 86, 1.7 | 86, 1.7 |
| 60 ms; 24 of 128 KiB | 30, 2.9 | 87, 2.9 | 78, 2.4 | 78, 1.9 |
| 30 ms; 8 of 384 KiB | 23, 3.4 | 82, 2.4 | 82, 2.4 | 82, 2.1 |
| 20 ms; 8 of 128 KiB | 62, 14.5 | 96, 13.4 | 75, 8.4 | 78, 10.1 |
| 20 ms; 90 of 100 bytes | 82, 41.5 | 82, 38.9 | **41**, 3.6 | 42, 3.8 |
| 5 ms; 4 of 64 KiB | 104, 28.2 | 87, 18.3 | 85, 17.4 | 80, **84.4** |
| 5 ms; 30 of 100 bytes | 83, **47.9** | 82, **46.8** | 83, **47.9** | 42, 47.6 |

- **Two rates**, one while all ranks compute and one for the rest, meet the target of 70%.
- **The pause in bursts** halves the rate beside a solver, and removes nine tenths of its slowdown. The job's speed was preferred to the target.
- **Short phases broke both** (bfe09482). Too few probes fall into a phase to see its queue, so that rate overshot the link. Phases below 15 ms now have one rate, and a probe counts for the phase in which it was sent.
- Lowering the threshold of the old rule, to send only in computation from 30% of the time, was not built: ranks that merely wait in MPI leave the link free.
- A socket rate of 1.1 times the controller's, instead of 1.5, left a link of 1,200 MiB/s at 201. No credit for the time of a pause changed nothing.

## On a cluster

`night --shape local --ranks 6 --hosts 2 --spares 0 --shared-link none --interval 8s --runs idle`, with stores in a tmpfs, and 6 CPUs a host at 10 Gbit/s and 4 at 2.5. The build had
no deadlines, so most runs held their job, and **their losses say nothing about the slowdown**. Cells are one run each, in MiB/s sent while frames waited. The links carry about 1,100 and 285.

| Variant | `mixed`, 10 Gbit/s | `mixed`, 2.5 | `bandwidth`, 10 | `bandwidth`, 2.5 | `latency`, 10 | `latency`, 2.5 |
|---|---|---|---|---|---|---|
| One rate | 313 | 151 | 347 | 66 | 374 | 184 |
| Two rates and the pause (chosen) | 332 | 130 | 348 | 107 | | |
| And growth while the window holds unwritten chunks | 314 | 144 | | | | |
| And one decrease for four probes, and a fast recovery | 323 | 143 | 320 | 116 | 375 | 189 |
| A fixed rate of 900 or 240 | 313 | 160 | | | | |

**The target is missed at 10 Gbit/s, and no controller changes that.** The agent is short of CPU time: it made a third of its probes, and two thirds of the time its window was full, presumably of chunks that waited for a CPU.
At the target's 2.7 CPU s per GiB, 70% of that link in both directions needs 2.2 CPUs; see [save-cost.md](save-cost.md). Letting the rate grow in that state took it to 9,000 MiB/s, with no gain.
The last two variants were not kept; commit d930d3fe has their code.

Beside `mixed`, the rate for computation averaged 474 MiB/s on the link of 285, against 293 for one rate, and the probes' ninth decile 1.6 ms against 0.8. A sender that is short of CPU time builds only brief queues,
which four probes in a row seldom see. Whether that costs the job anything is open. Nothing here ran on separate machines.

The product, with its deadlines, then alternated three times with b55ae3e on four CPUs of a machine with a load of 100:

    night --shape local --ranks 2 --hosts 2 --spares 0 --rank-mib 400 --shared-link none --link 1gbit --interval 60s --workload bandwidth --steps 140 --runs idle

| The job's first save | b55ae3e | Now |
|---|---|---|
| Duration, s | Unfinished when the job ended, after 13.5, 13.2, 12.4 | 7.8, 7.4, 9.6 |
| MiB/s, of about 73 that the ranks leave | Below 34 | 53, 56, 43 |
| Job time lost, with the pause of 0.2 s | 1.02, 0.57, 0.36 so far | 1.06, 0.76, 0.83 |

So the save has 59 to 77% of the spare rate, but **is not free**: beyond the pause, the job loses 7 to 11% of its duration. The simulation gave 2%; the difference is unexplained.

# Goodput

## Measuring on real links

The benchmark that the later sections describe had two small ranks on loopback, a killed agent as its failure, and a reference from the run's own CPU time. It reported 0.97
while 256 ranks on separate machines got 0.74. The present one runs the same program on every node, takes all times from the model, and alternates with plain MPI on the same hosts.

| What was wrong in its first version | How it showed | Change |
|---|---|---|
| The roofline came from four connections in 2 s | Saves ran at 1.6 times the roofline | Eight connections, after a warm-up. It is the slowest link of all, so saves still exceed it |
| A rollback to before step 0 repeated that step's time stamp | A `deep` run that lost 150 s had a disturbed ratio of 1.12 | The first printed time of step 0 counts |

A run of two minutes with one episode a minute often has noise that slows nothing. `--runs episodes` and `moves` exist for that reason.

## Problem

Goodput must be measured on whatever machine is at hand, and the target of 0.97 leaves little room for error.
[performance.md](../docs/performance.md#goodput) has the current figures, and [baseline.md](baseline.md) the first.

## The benchmark

- **Spare capacity.** 10% of 6 hosts is less than one. There are at least two spare hosts, because the hot one soon is one of them. The crashed host returns after 30 s.
- **Hosts share their unreserved CPUs.** With two CPUs for each host, eight cores hold one job, and the crash alone decides the result.
- **Noise is defined by what it does without zones.** Each load asks for a share of a rank's CPU at real-time priority. Outside
  the manager's control it gets that share, so the slowdown is exact. In the commodity zone the same program is confined.
  Plain cache load on other cores was no option: it needs 7 cores to slow a model, and on one machine it slows all hosts alike.
- **Overlaps.** The hot host has two episodes at a time on average. The strongest in each zone applies, because their sum can take the whole CPU.

## The reference

The machines' speed drifts by more than the night costs. The test of a method is an undisturbed `mpirun`, which should score 1.

| Reference | Result |
|---|---|
| A separate run of 15 minutes | Its step was 50.8 ms, and 54.1 ms twenty minutes later. A job scored 1.02 |
| Two short runs, before and after | 0.998 and 1.039 for two jobs of one run. Under `gang` without noise, 0.926 to 0.985 |
| The same, scaled by a concurrent `mpirun` on a CPU of its own (feb01d0, removed in 2f57adb) | 0.958 and 0.967, where the plain ratio was 0.998 |
| The same, scaled by the CPU time of the job's own arithmetic (chosen) | 0.9965 and 1.0003. Under `gang` without noise, 0.993 to 0.998 |

The guess was that the whole machine drifts. It does not: the control's step varied from 43 to 55 ms within a minute, while four other virtual
CPUs stayed between 42 and 44 ms. Each probably shares its core with another thread of the server, some of the time.

The chosen method has two known errors. If the benchmark's own noise slows the arithmetic through a shared core, that is not counted, which
favors every mode alike. If the server's load changes between the calibrations and the night, jitter is counted as loss or gain. On one busy machine
the calibrations differed by 2.5%, and the quiet steps lost 1.4%. On an overloaded one they differed by a factor of 2 and the goodput was 1.3, so a
calibration that is more than 3% slower than the other is now left out.

## Where the time went

Two full nights before cuts became more frequent, seeds 1 and 2. Seconds, summed over two jobs of about 850 s each:

| Restart | Checkpoint pauses | While saving | Noise before a move | Migrations | Quiet steps | Launch |
|---|---|---|---|---|---|---|
| 28.3, 45.3 | 2.1, 2.7 | 0.6, 1.8 | 0.6, 1.4 | 0.5, 0.7 | -3.6, 1.4 | 0.5, 0.0 |

The rollback was nine tenths of the loss, so it came first.

## Cutting more often than the interval

A period `p` loses `pause / p` to cuts and `p / 2` to each failure, which is least at Young's `sqrt(2 x pause x mean time to failure)`.

| Option | Objection |
|---|---|
| Always cut at the interval | Loses half an interval to each failure, even if a cut costs 30 ms |
| Spend a fixed share of the time on cuts | A reliable cluster pays for ever, in disk writes too |
| Young's period, with the job's own restarts as the failure rate | Every new job seems unreliable |
| Young's period, with the failure rate of all hosts (chosen) | A new cluster, or a new leader, seems unreliable for a while |

The rate counts one failure more than was seen, over the leader's term. That assumption suits the benchmark, whose new cluster does fail
once. A rule that waited for the first failure would gain nothing in it. Two bounds were set before measuring: at most four cuts in an
interval, and at most 5% of the time spent saving. In the benchmark those bounds decide the period, not the formula.

| | At the interval | Earlier |
|---|---|---|
| Real, seed 1: mean goodput; restart | 0.983; 28.3 s | 0.975, on the busy machine above; 11.3 s |
| Real, seed 2 | 0.972; 45.3 s | 0.988; 4.6 s |
| Real: analytics | 0.96, 0.95 | 0.86, 0.89 |
| Real: checkpoints; stored | 32, 35; 7.1, 7.8 GiB | 110, 110; 23.0 GiB |
| Real, 4 minutes without noise or a crash | 0.997 | 0.995 |
| Modelled, 40 other seeds: mean; lowest; seeds below 0.97 | 0.976; 0.947; 11 | 0.988; 0.968; 1 |
| Modelled, the same without the crash | 0.996 | 0.994 |

So it gains 1.2% on a night with a crash and costs 0.2% on one without, for three times the disk writes. The analytics group loses because
six hosts share two unreserved CPUs, on which saving comes first. On the lab's night it changes nothing: saving takes more than 5% of the interval.

## The slack before a cut's deadline

A late commit only holds the job for the excess, whereas each early cut costs a whole pause. So the slack was reduced.

| Rule | Start of a 0.12 s cut with a 2 s interval, computed |
|---|---|
| Slack of half the duration, twice the duration up to 1 s, 2% and 150 ms. A quarter of the interval is assumed for the first cuts | 1.27 s |
| Slack of half the duration, 2.5% and 50 ms, counted from the end of the pause. An eighth is assumed | 1.72 s |

The first rule gave periods of 0.35 s and then 1.2 s in a real run. With the second, a 2 s interval gave 154 cuts in about 273 s, and no hold.
[staggering.md](staggering.md) adds an allowance for other jobs' cuts.

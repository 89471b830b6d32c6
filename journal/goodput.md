# Goodput

## Problem

Goodput must be measured on whatever machine is at hand, and the target of 0.97 leaves little room for error.
[performance.md](../docs/performance.md#goodput) has the current figures, and [baseline.md](baseline.md) the first.

## The benchmark

- **Spare capacity.** 5% of 6 hosts is no host. Hot and spare hosts are rounded up together, to one and two, so that they
  keep their ratio. With one spare host, the hot one would be the only destination. The crashed host returns after 30 s.
- **Noise is defined by what it does without zones.** Each load asks for a share of a rank's CPU at real-time priority. Outside
  the manager's control it gets that share, so the slowdown is exact. In the commodity zone the same program is confined.
  Plain cache load on other cores was no option: it needs 7 cores to slow a model, and on one machine it slows all hosts alike.
- **Overlaps.** The hot host has two episodes at a time on average. The strongest in each zone applies, because their sum can take the whole CPU.
- **The reference is a separate run,** and that is the weak point. Plain `mpirun` took 50.8 ms a step, and 54.1 ms twenty minutes
  later, on a machine that others used. The full night's best job has a goodput of 1.02 for that reason. The benchmark prints both
  median step times, so that the drift shows. A concurrent reference would cancel it, and needs as many CPUs again as there are ranks.

## Where the time goes

In the full night, from the model's timestamps and the events:

| Item | Job time |
|---|---|
| The crash: 50 s of work repeated, 1.6 s until the ranks ran again | 51.8 s, one job |
| 17 checkpoint pauses a job | 1.2 and 1.7 s |
| Two migrations | 0.75 s |
| Noise before them: 2 s and 11 s of 20% | not separable from jitter; about 1 s by the detector's estimate |

So with two jobs the crash is nearly the whole loss, and its phase decides the result: it costs from 2 to 59 s, or 0.1 to 3.1% of
the mean. With 40 jobs the same crash would cost a twentieth of that.

Cutting every 15 s would win back about 20 s here for 4 s of pauses. It was not done. The interval is the user's choice, and with a
real night's one to three crashes among 40 jobs, more cuts would cost more than they save.

## Cut times

A late commit only holds the job for the excess, whereas each early cut costs a whole pause. So the slack was reduced.

| Rule | Start of a 0.12 s cut with a 2 s interval, computed |
|---|---|
| Slack of half the duration, twice the duration up to 1 s, 2% and 150 ms. A quarter of the interval is assumed for the first cuts | 1.27 s |
| Slack of half the duration, 2.5% and 50 ms, counted from the end of the pause. An eighth is assumed | 1.72 s |

The first rule gave periods of 0.35 s and then 1.2 s in a real run. With the second, the full night cut every 57 s once its first
cuts had left the history, and was never held. A 2 s interval gave 154 cuts in about 273 s, one every 1.8 s, and no hold.

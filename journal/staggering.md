# Staggering cuts

## Problem

Jobs that share disks must each commit a cut within one interval of the previous cut, or be held. The first scheduler booked each
job's next cut at the latest time at which no host exceeded its budget, or else at the time with the least peak load. It had only unit tests.

`bench/stagger` runs 12 jobs of three sizes on 3 hosts. The runs below used one loaded machine, with each host's store on a loop device
capped by a cgroup, a 30 s interval, and jobs of 3 minutes.

At 50 MiB/s, one round of cuts keeps a disk busy for about 40% of the interval:

| Scheduler, each adding to the one above | Holds | Longest time from a cut to the next commit | Median cut | Stored |
|---|---|---|---|---|
| No staggering | 20 | 34.1 s | 12.1 s | 10.4 GiB |
| The first scheduler | 4 | 31.1 s | 2.1 s | 7.1 GiB |
| First cuts wait for each other, and overlap is weighed by its length (924aa2f) | 1 | 33.0 s | 1.7 s | 8.1 GiB |
| A short cut allows for the longest cut on its disks (d201065), two runs | 0, 11 | 28.2 s, 33.6 s | 2.2 s, 8.6 s | 7.5, 9.4 GiB |
| Every scheduled cut waits for those in progress (8866d18), two runs | 0, 0 | 29.0 s, 28.2 s | 1.0 s, 0.9 s | 7.7, 7.9 GiB |

At 30 MiB/s the first scheduler was worse than none: 97 holds against 67, with every cut taking 22 s.

## Why booking alone fails

The events showed that cuts that overlap on a disk all end together, with the last of them. A cut of 0.7 s took 6 s beside a large one,
and a cut that had started first was prolonged by those that started after it. A sync waits for the writes before it, and a cut has several.

So one collision makes every participant measure a long duration. Each then starts its next cut earlier, which raises the load, and books
a duration for which the calendar has no room. The jobs stay in step from then on. Jobs that start together begin in that state.

Waiting before the freeze costs nothing by comparison: the job runs on, its cut is newer, and it measures its own duration.

## Options

A small fluid model compared the options, 20 seeds of 10 intervals each. Its first version divided a disk evenly among cuts. That was the
wrong guess: it predicted almost no holds where the real run had them, and it rated waiting as harmful. The second served requests in
order of arrival, with later syncs behind them. Holds per run of 12 jobs in that model, with the busiest disk at 42, 48 and 55%:

| Option | 42% | 48% | 55% | Cuts per interval at 42% |
|---|---|---|---|---|
| No staggering, or the first scheduler | 0 | 84 | 84 | 1.9 |
| First cuts wait, overlap by length, allowance for the longest cut | 0.6 | 27 | 71 | 1.5 |
| Every cut waits, until an eighth of the interval is left (chosen) | 0.05 | 0.2 | 8 | 1.25 |
| The same, until its own estimate is left | 0.25 | 1.5 | 8 | 1.24 |
| The chosen one, with waiting cuts served by deadline | 0 | 0.15 | 2 | 1.25 |

With 24 jobs on 6 hosts, the chosen option had 0.5, 4 and 30 holds, and service by deadline 0.45, 3 and 47. That is no clear gain for
more state in the leader, so it was not built. Booking the shortest recent duration instead of the longest changed little either way.
A slack of a whole duration, instead of half, multiplied the holds at 55% by five or more in the first model.

## Limit

Holds begin when one round of cuts occupies the busiest disk for about half of the interval. A cut must start one and a half durations
before its deadline, so jobs cut 1.25 times in an interval, and a cut's second copies keep it from running beside most others.
Admission is looser than that. It accepts jobs until full images of their memory limits would fill the stated bandwidth.

## Narrow links

Eight jobs of three ranks of 128 MiB ran on four separate machines whose links were capped at 400 Mbit/s, with a 60 s interval and paced transfers. One save took 14.5 s alone,
and two on one host took 18 s together. So waiting, which helps on a disk, leaves a link idle. Cuts waited until their shortest recent duration was left, started together, and were late.

| Cuts wait until this much is left | Holds on the links, one run of about 4 minutes | Seeds of 16 with a hold in the disk model above |
|---|---|---|
| The shortest duration; a third of the interval before the first cut | 12 | 0 |
| 1.5 durations; half of the interval (chosen) | 0 | 1 |
| 2 durations; half of the interval | | 7 |
| 3 durations; three quarters | | The first seed, in its first interval |

The second run also measured the least time between two cuts from the previous freeze, and no longer from its commit. It made 71 cuts instead of 44, nearly without a break, and the saves
stretched to their deadline of 25 s. Its disturbed ratio was 0.967 against 0.988, so meeting the interval cost more than the holds had. Waiting that knows whether a disk or a link is the limit was not built.

The first two cuts of an incarnation start half an interval before their deadline. With an eighth as their estimate, each of three runs with a restart and a 30 s interval had a hold.

# How early a costly cut starts

## Problem

A cut starts its longest recent duration, and half as much again, before the job would be held. That slack assumed that an early cut wastes only
its pause. On the separate machines a save of 256 ranks takes 12 to 18 s and costs the job 35 to 52% of that, whatever its rate
([background-transfers.md](background-transfers.md)). With a 60 s interval, cuts came every 32 to 37 s, and the disturbed ratio was 0.81.

## Options

| Option | Assessment |
|---|---|
| Keep half a duration | A second of slack costs loss/period, here 0.2 s at every cut. A second of lateness costs only the 0.55 s that the job would still have got |
| No slack | Best by that arithmetic, but about one cut in four would hold the job, and jobs that share a link must not be held |
| Take the measured loss off the slack, down to an eighth of the duration, for a cut that shares no host with another job's | Chosen. A cheap save, as on a link with a plain queue, keeps its slack |

It was not measured alone, because other changes came between the runs.

## The first cut

In one run of 24 ranks, the first save took 17 s and the next three 4.5 to 6.6 s. The estimate is the longest recent duration, so cuts kept coming every
34 s. The first cut of an incarnation now counts only until the second has committed.

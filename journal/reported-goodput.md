# Reported goodput under load that is never named

## Problem

Three runs with remedies off measured 0.911, 0.831 and 0.899, and reported 0.967, 0.944 and 0.975. The ledger compares the job's calls a second with its rate in quiet time.
Load on CPUs without ranks slowed the network there. It left the quiet time only while it was new, for 3 s, unless the loss stood out from twice the jitter. After that it lowered the quiet rate, and with it every other loss.

## Options

| Option | Objection |
|---|---|
| The fastest windows give the rate | Counts the program's own jitter and phases as lost |
| Any foreign load ends the quiet time | A job on hundreds of hosts has none, and hosts on one machine see each other's ranks |
| A lower share of time outside MPI for the same computation ([stalled-jobs.md](stalled-jobs.md)) | Exists, but ignores losses below 10%, and took CPU and memory noise for a new phase. Run-queue delay now counts as waiting there |
| **Divide the quiet time by its load, and take the rate of the least loaded part** | Chosen. A harmless load has the same rate, and so costs nothing |

The load is the most foreign work on any host, where a rank's own CPU weighs 20 times. The disk's queue is left out, because the job's own output phases would look like noise.
The part that gives the rate has at least 8 s. A period now ends after two minutes at the previous period's least load, so that long noise cannot fill one.

In `TestReportedGoodputEqualsTheTrueOne`, all 50 seeds are within 0.02. Without the division by load, 43 are not, and the worst is 0.12 too high.

## What cannot be known

A job that has never run undisturbed has no quiet rate: a run that is shorter than its first save reports only its pauses. A CPU that is slower for no visible reason is a phase of the program.

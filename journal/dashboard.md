# The dashboard and the time account

## Where it runs

Users have client certificates, and browsers handle those badly.

| Option | Verdict |
|---|---|
| Served by the managers, with passwords or tokens | A second kind of credential to issue and expire, a public port, and a certificate that browsers distrust. The leader would also have to relay step timings |
| Served by `gang dashboard` on loopback, with the user's certificate | Chosen. It can see only what the user can, and reads timings from the coordinator's agent. The price is an SSH tunnel from a laptop |

The first plan kept the session in a `SameSite=Strict` cookie. Cookies are not scoped by port, so on a shared login node any other
server on 127.0.0.1 that the user visits would receive it. The page instead keeps a bearer token in `localStorage`, which is scoped
by port. With no cookie there is no CSRF either. The login token is in the URL's fragment and works once, so shell history and
terminal logs hold nothing usable after the first visit.

## What the heat map shows

Step time is equal on all ranks of a coupled model, so a map of it shows only vertical stripes. Time outside MPI shows who is waited
for. In the first real run it showed the example's moving load as a diagonal (docs/images/dashboard.png), which is not noise; hence
the second view, run-queue delay. One byte per rank, column and view, at three resolutions of 360 columns, is 2.1 KiB per rank.
A pixel row of several ranks takes their maximum, because a mean would hide one straggler.

## Totals across restarts

| Option | Verdict |
|---|---|
| Sum the events | The log is trimmed, events are dropped while there is no leader, and time lost to stragglers has no event |
| The leader accumulates heartbeats | It counts work that is later rolled back, and loses the sum at a failover |
| The coordinator's totals travel in the commit record, as of the cut; the leader adds rollback and recovery at state changes | Chosen. The totals roll back with the job, and cost no further write |

A rollback is measured between the coordinator's cut time and the leader's clock, so clock skew shows in it, bounded by the
incarnation's length. The first start is not counted. In a run of 149 s with one restart the account summed to 145 s; the rest was that start.

## Reading the night afterwards

Tried the morning after, the first page said "No jobs", and a finished job had two empty charts and 99 checkpoints among its newest 100 events.

| Where a finished job's timeline could live | Verdict |
|---|---|
| The coordinator's heat map, in each commit record | Not built. 256 ranks and 360 columns are 180 KiB, in a record that every host of the job receives |
| The heat map, in the image of the logs | Not built. It rolls back with the job, so it would hide what the morning's reader looks for, and it expires with the output |
| A number in each checkpoint's event | Not built. A job with the default interval would have a point every ten minutes, and a short job none |
| The leader averages the step times in the heartbeats, and stores them whenever it stores the job | Chosen. At most 256 columns of doubling length, about 1.5 KiB, and no further write. A failover loses the columns since the last commit |

Which rank was slow comes from the events instead. They now have a separate limit for checkpoints, both in the leader and in the dashboard:
two nights of 40 jobs otherwise fill the log with checkpoints alone.

## Limits, usage, labels and drains

They come with the cluster's one request, as two further calls to the leader. A host's fault, drain and labels share one column of notes, which the filter searches.

Trying the earlier faults again on a real cluster, in headless Chromium, showed them fixed: canceled and fetched, conflicting and lost output, a host's return, an ending job,
a resumed job's elapsed time and the error banner. It found three more. At 390 px the detail of each incident was off the screen. At 800 px the job table
scrolled sideways once it had real times in it, although the test's one job fitted. And "no copy of the output remains" stood beside "output written".
Hiding ever more columns left a note eight characters wide, so below 600 px the last cell has a line of its own.

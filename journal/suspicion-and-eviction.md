# A job waits for a silent host for as long as its rollback would cost

A partition of 5 s cost a job with a minute of work at risk 65 s. `suspicion-and-eviction-plan.md` has the plan; this is what was built, and where it differs.

## The length of the wait

| Option | Verdict |
|---|---|
| The failure timeout, as before | Best for a real failure, and a rollback for every outage |
| Always the eviction timeout | A job that has just saved would wait a minute to keep a second of work |
| The cost of the rollback, at most a minute | Chosen. As in the ski-rental problem, it loses at most twice what a choice with foreknowledge would, below the cap |
| The same, but only if the restart can be placed | Added. Without slots a restart only waits for the same host, with its work gone. A bound of 9 minutes remains, because connections last 10 |

`TestOutageCosts`: 5 small ranks on 3 of 5 hosts, 60 s at risk, default flags. Both executables ran at once on the same four CPUs, three times. Seconds lost:

| Fault | b55ae3e | Now |
|---|---|---|
| Partition of 2 s | 3.6, 64.5, 3.8 | 3.2, 4.9, 3.8 |
| 5 s | 64.5, 65.1 | 5.8, 6.1, 6.5 |
| 15 s | 65.0, 64.2 | 15.7, 15.5 |
| 45 s | 62.0, 66.6, 65.8 | 45.5, 45.6, 47.7 |
| 120 s | 65.6, 65.8, 67.8 | 121.0, 120.3, 123.8 |
| Silent failure | 62.7, 67.3 | 116.9, 120.7 |
| Agent crash | 62.9, 61.7, 62.8 | 62.9, 62.4 |

In the third run other work slowed the jobs beyond the benchmark's wait for their end, which has since been lengthened, so six cases lack that value.
The wait adds 57 s to a silent failure. A minute at risk is the worst case for the ratio: with five minutes, the same 57 s are a fifth more.
Nothing was measured while jobs save.

## Who ends the wait

The first idea was that the coordinator asks for a restart at its deadline, and the leader refuses if there are no slots. But a request is repeated until it is answered, so after
an outage of the whole network it would arrive just as everything works again. The outage is therefore a part of the heartbeat, and the leader alone decides. Even the first heartbeat after
such an outage is stale, and the spare hosts may return before the job's own. So a deadline is never earlier than one failure timeout after a host's return, or after the restart became possible.

The plan aborted the open cut. That is unnecessary: its calls block and continue, and it keeps the ranks frozen. Only a migration is aborted.

## Hosts that lose only the managers

A coordinator's heartbeat vouches for the other hosts. For the coordinator's own host there is no such evidence. Hosts could report whether their coordinator still takes
their reports, but a send succeeds until the flow-control window is full. So the leader has a random host of the job probe it, with the call that already tested broken links.

That also removed the need to store an extended failure timeout. An agent may wait 12 s for a dead leader, but it answers the new one's pings, and a host that answers is not evicted
before the eviction timeout. With the wait turned off, the old behavior remains.

## Pausing only the survivors gained nothing

The ranks of the silent host kept polling, used up their interval, and would hold the whole job after the return. When the coordinator's host was the silent one, no rank paused at all.
Now a host that cannot reach a peer also pauses itself. Only the host that dialed a stream probes it, so a host that dialed none of the lost peers still polls.

## The standby

| Option | Verdict |
|---|---|
| Load VMs on the spare host, as planned | Saves the read from its disk, but needs a promotion protocol that must not break P1. Not built |
| Copy the images to its store | Chosen. The copy is an ordinary holder, and the restart an ordinary one |
| Store the spare slots in the job's record | A job that must restart now would wait for another's speculation. They live in the leader's memory, and yield to restarts |

The first version only directed repairs to the planned host, and passed the simulation, where a copy takes milliseconds. With 256 ranks of 8 GB it fetched nothing in 57 s. The leader suspects a host
half a second before the coordinator's heartbeat names it, so an ordinary repair had begun, to a host without a slot, at 23 MB/s. The plan also changed between hosts, and the restart
was placed anew. Now the standby's copy replaces the repair and is urgent, the plan stands, and the restart follows it. The job directory of a lost coordinator is only repaired.

## Still a rollback

The source of a migration that has no other rank of the job, and falls silent between the commit and its `Place` step: [why](bug-outage-in-switchover-restarts-job.md).

## A cancellation in an outage

At first a cancellation ended the wait at once, since its user wants the job gone. But a canceled job keeps its files and can be resumed, so that lost up to an interval of work to an outage of seconds.
It now waits like any job, without spare slots, and `--force` does not. The 30 s in which a coordinator must act on a stop also ran during the wait, which lost the same work at a time limit.
A job that was waiting for slots could have waited 9 minutes. Keeping that would hold an urgent job back as long, so it gets one eviction timeout from the request.

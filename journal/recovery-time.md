# The worst case of a recovery

The medians met the targets (crash 3 s, pause or partition 5 s), and the worst cases took 7 to 16 s. The guess was one cause, a second
failed restart. The logs of every slow case in 900 faults showed eight.

| Seen | Cause | Fix |
|---|---|---|
| 7.6 to 11.3 s, two restarts | A partition between two hosts named only one as suspect. If the job did not fit without it, it went back to both | The job records the link. It avoids both ends, or either, or waits while the leader probes the link |
| 9.9 s, one restart | The restarted job sent its next copy across the same partition | Replicas avoid the job's broken links |
| 7.6 and 8.7 s, `Prepare` took 4 to 5 s | One holder was down, and the other was a suspect of the previous fault. They ranked alike, so every second read waited 1 s | Suspects rank last only while no host is known to be silent |
| 10.2 s | The previous incarnation was mounting the job directory of a paused coordinator, and the mount ignored cancellation | It takes the step's context |
| 4.9 s of stall in other jobs | A migration's source kept its slots for 5 s although the incarnation had ended | The leader tells it, also when it returns from a partition |
| 2.6 to 2.9 s after a crash | A partition had just healed, and TCP's back-off kept a connection silent | `TCP_RTO_MAX_MS` of 1 s on both ends of all control and store connections. Set on the listener, it silently did nothing |
| 4.9 s | Five earlier faults with no commit between had raised the restart's back-off to 1.3 s | None after a host's failure |
| 5.3 to 6.1 s of stall in other jobs | A cut waited 3 s for a silent replica while it wrote, lost that verdict, and waited again to pin | One watch for both. It lasts as long as the cut is expected to, from 1.2 s to 9 s, and doubles with each abort |

A host used to report an unreachable peer 0.5 s after the coordinator's timeout, so that a dead host was not taken for a partition. The
leader now drops a link that a failed end explains, so that delay is gone.

A first version of the overload rules added a ninth: it extended a job's timeout after any three restarts with no commit, so four real
faults in a row made the fifth take 12.7 s. Only restarts that no failed host explains count now.

## Returning to a broken link

| Option | Result |
|---|---|
| Try again at once | The old behavior. Each try costs 3.5 s and one of the job's 12 restarts, and queued jobs take the slots that become free meanwhile |
| Wait a fixed time for other slots | Not built. It delays the recovery from a short partition |
| Wait, and have one end probe the other every 250 ms | Chosen |

Links are per job and end with its next commit. A table for the whole cluster would spare other jobs their first 3 s, but needs a rule
for when a link is sound again. Not built.

## A migration to a host that cannot reach the peers

The destination opens a TCP connection to the stream port of each of the job's hosts, beside each pre-copy round. It does not know which
hosts the rank talks to, so it tries all. A failure aborts the migration while the source still runs.

## Managers that stall in the placement's commit

The gang stayed frozen until they answered.

| Option | Result |
|---|---|
| Resume the source after a timeout | Wrong if the commit then succeeds: the source's slot is given away, and the job must restart with no host at fault |
| Never wait for the commit | Not built. It would save 3 to 8 ms of blackout, but a destination that the leader has given up would cost a restart instead of an abort |
| Wait 250 ms, then resume on the destination | Chosen. The reservation covers both hosts until the leader answers, and no other operation starts before then |

## A failover in a drain's last migration

The old leader knew that the source was needed for a moment after the commit, and a new one did not. Storing that would add a write to
every migration. A drain now also waits until the host itself reports no VM.

## Result, and what is left

| Worst case, seconds | Before, 120 faults under each load | After, 288 and 576 faults |
|---|---|---|
| Crash: light load, full load | 2.6, 2.9 | 0.5, 0.8 |
| Pause or partition | 8.7, 9.9 | 3.9, 4.0 |
| Stall of a job that was not restarted | 2.9, 6.1 | 1.7, 4.1 |

The fixes were not measured apart; each removed the case in its row. "Before" counts a job that went back to a broken link for lack of slots,
and "after" leaves it out as waiting.

- The 4.1 s stalls are a second `Save` of 3 s on the coordinator's host, in a restarted incarnation, after a first that gave up on the silent
  replica. The guess is that it fetches three shared images from that holder, at 1 s each before it tries the other.
- A job's first cut compresses its libraries. With three clusters starting on 8 cores, healthy replicas then missed the 1.2 s now and then, and
  the cut was repeated with twice the time. A job with an interval of 72 s or more waits 9 s in its first cuts.

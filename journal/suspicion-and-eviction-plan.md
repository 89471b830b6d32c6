# Plan: separate suspicion from eviction

`suspicion-and-eviction.md` has what was built from this plan. At b55ae3e, three observers each turn 3 s of silence into a rollback: the leader (`checkSuspect`), the coordinator (`checkLiveness`, `observeHost`) and the
streams (`vnet/probe.go`). A partition of 5 s cost a job 66.6 s, and 7.3 s with a failure timeout of 60 s, so the ranks survive it. All three must change before a user gains anything.

## The leader's tables

In `host_states.go`:

| Trigger | From | To | Fired by |
|---|---|---|---|
| suspect | silent, unreachable | **suspected** | `checkSuspect`, where it calls `failHost` for a timeout today |
| report | suspected | live | `recordReport`. It counts the outage, and releases the spare slots |
| disconnect | suspected | suspected | `endSession` |
| evict | suspected | down | Proof: a refused connection, a new instance or another protocol. Or the deadline below |
| quarantine | drain none | **quarantined** | Outage count, disk and link probes, `health_check`; refused above a share of the cluster |
| release | quarantined | drain none | A period of good probes, or the operator |
| begin drain | quarantined | drain in progress | `SetDraining`, which must then test the state and not `isDraining` |

- `detectFailures` must not fire "extend timeout" for a suspected host. `isSuspect` keeps its meaning, so rename it to `isUnconfirmed` or the like first.
- Suspected is silent and not down, so its slots stay charged. It needs a new property, `hasUnavailableCopies`, for `repairer.isCounted`, `cancelObsoleteCopies`, `taskRunner.isTaskIdle` and
  `isAwaited`. All four ask `isDown` or `isSuspect` today, and repairs, deliveries and the restarts of other jobs must not wait 60 s. `enforceStopRequest` must evict at once for a cancellation.
- Suspicion is not stored: a new leader starts its wait again, so store the time at which it began if failovers turn out to prolong it. Quarantine is stored, as a value of `statepb.Drain`
  with a reason. `isDraining` is then true for it, so `evacuateJob` and repair apply unchanged; `drainHosts` must not complete it.
- The deadline is each job's: its work at risk plus its last recovery time, between the failure timeout and 60 s, and only once the restart can be placed. So `markHostDown` splits into
  `interruptJob` for each job at its own deadline, and "evict" once the host has no job left. A host that its coordinator still hears has no deadline.
- `jobTransitions` needs no row. A waiting job stays running, with the suspected hosts in its progress, so that `getRunTime` and `accountStateChange` can count the wait as lost.

## Order of work

1. `liveness.Timeouts` gets `Eviction`, equal to `Failure`. Add the rows above. Trace digests must stay equal.
2. `coordinator/liveness.go` reports silent hosts and broken links in `JobProgress`, aborts the open cut or migration, freezes the survivors and resumes them. `links.go` decides the restart.
   Without a leader the job stays frozen, as it could not restart anyway. A switchover in doubt still restarts.
3. `vnet/probe.go`, `rank/group.go` and `worker/peer.go` only report. Rank streams get `TCP_RTO_MAX_MS`: a tolerated partition of 15 s stalled for 28 s. `jobfs/fsclient/connection.go` resumes a session instead of `fail`.
4. Raise `Eviction`. Show the state in `views.go`, the metrics and the alerts.
5. Standby: `chargeJob` counts spare slots like a migration's destinations, and `worker.Host.Assign` loads images there without a network secret. Promotion requires that its checkpoint is still the newest.
6. Quarantine, first for flapping hosts, which needs no new probe.

## What the simulation must cover

It needs faults of up to 120 s (7 s today) and jobs with 60 s of work at risk, as further schedules beside the present seeds. Sessions must stall without acknowledgements, and `worker_test.go` must repeat step 3.

| Check | Cases |
|---|---|
| No rollback for an outage that ends before the deadline | A host, a rack, one link in one or both directions, the whole network, the coordinator's host, all managers, a minority cut off from the managers |
| A real failure restarts within the deadline plus a bound, and at once on proof | With and without spare slots; across a failover or a resignation during the wait |
| P1 and P3 | A host that returns during its eviction, between two jobs' deadlines, in each step of a cut and of a migration, and after a standby's promotion |
| P2 | Survivors that are frozen late; a suspected host whose ranks keep running |
| P4 | Spare slots against admissions, preemptions and migrations; two jobs that want the same spare |
| Nothing else waits | Repair, cancellation, drain and delivery during a suspicion |
| Quarantine | A signal on every host quarantines none; a job's own fault none; a recovered host returns |

Broken builds to add: promote a standby from an old checkpoint, free a suspected host's slots, never evict, evict at the failure timeout, and resume survivors after the incarnation has ended.

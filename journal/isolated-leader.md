# A leader that reaches its followers but not the hosts

For 15 s a leader reached both followers and no host. Raft saw no fault, and after 10 s the leader declared 6 of 6 hosts failed. A healthy job lost 44 s.
From one manager, that looks the same as the loss of most hosts.

| Option | Verdict |
|---|---|
| Never evict while most hosts are silent | After a real loss of most hosts, no job would restart on the others, and `gang hosts` would show them as ready |
| Resign after the failure timeout, 3 s | It adds failovers to overloads that cost nothing today, and 1,200 agents took up to 7.4 s to reconnect (`manager-scale.md`) |
| Ask the followers to ping the hosts | The quickest verdict, but it needs a protocol between managers, and with an external etcd they do not know each other |
| Resign where the 10 s limit would evict | Chosen. It replaces only that eviction, so no harmless case changes |
| Let every manager try in turn | It also survives two isolated managers, but a real loss would take 30 s with three and 50 s with five |

Only the chosen option was built. The event `leader_resigned` is also the state: a leader whose predecessor resigned evicts as before, until it has heard most hosts once.
A host that refuses a connection counts as heard, so a start with stopped agents causes no resignation. The suspicion outlasts the silence by 2 s,
or else the hosts that return last would be evicted when a partition ends just before the limit.

The cost: with several managers, the silent loss of more than half of the hosts is declared after 20 s instead of 10 s. Jobs have no leader for 10 s, so one with a short interval is held.

Still evicted wrongly: hosts that are cut off from a single manager, or from two successive leaders, and a minority that has lost only the managers.
Those need the states in `suspicion-and-eviction-plan.md`.

The first scenario blocked either direction of a link at random, and failed in 1 of 15 seeds. The simulation delivers reports without acknowledgements, so the
leader kept hearing hosts that it could not reach. TCP does not allow that, and the scenario now always blocks the reports.

## A new leader forgets extended timeouts

`suspicion-and-eviction.md` has the solution that was built, which stores nothing.

The simulation's seeds 410 and 1390 now resign with no partition of the leader. Hosts had a failure timeout of 12 s when the leader lost power, so they waited that long for it, while its
successor had returned to 3 s, and gave them 10 s. A real agent leaves a silent manager after half of its timeout, so this needs 24 s there, or 12 s for a minority, which gets only 4 s.
The resignation hides the case of a majority. The fix is to store the extension, and to start `graceUntil` and `timeouts.Session` from it. It was not reproduced on a cluster.

# Electing a manager, and bringing one back

Figures are from `go test -bench 'Failover|SingleManager' -benchtime 1x ./internal/manager`, four runs on 4 cores of a busy machine.

## Election

| Option | Result |
|---|---|
| A lease in etcd | Used only with an external etcd. With the embedded one, the dead manager is often the Raft leader too, so the lease (2 s at least) starts to run out only after the Raft election. Not measured |
| The Raft leader is the manager that leads | Chosen. From SIGKILL to the next commit: 1.19 to 1.59 s. From SIGSTOP: 2.68 to 2.70 s, which is the time that clients take to leave a silent manager |

Neither decides safety. A term starts by writing the leader key, and all its transactions compare that key's revision.

A single manager uses a 100 ms election timeout, since it has nobody to wait for. It is ready 76 to 197 ms after its first start, and
108 to 249 ms after a restart.

## Empty and old disks

Raft assumes that a member never forgets. etcd started from an older copy of its directory fails with `tocommit(18) is out of range
[lastIndex(16)]` if it meets the leader that knew it, which `TestManagerCatchesUpAfterLosingItsDisk` reproduces without the rule
below. Otherwise it votes with a log that lacks entries which it had acknowledged.

| Option | Result |
|---|---|
| Replace only members with an empty disk | Leaves the failure above |
| A start counter on the disk and in etcd | Not built. It misses a copy taken during the last run |
| Compare the log with the leader's match index | Not built. etcd does not export it, and it resets at each election |
| Whenever the others have a quorum without it, a starting manager is removed and added again as a learner | Chosen. One rule covers empty, old and corrupt disks. It takes 401 to 439 ms from process start to voting, with a small database |

A manager without data founds a cluster only if every other manager answers that it has never seen a leader. etcd's own check treats
unreachable peers as absent, so two wiped managers would found a second cluster. These questions must be answered before etcd runs,
so the manager owns the peer port and mounts etcd's handler on it.

Limits:

- If the others have no quorum, a manager starts from its own disk, because that is how a cluster returns from a power loss. An old
  disk together with a second missing manager is therefore detected only if it meets the leader that knew it. Raft then panics, and
  the manager marks its log as outdated first. Without the mark, a fault test lost two commits: the restarted manager and the lagging one
  elected each other before the third was back.
- If a majority of the disks is lost, the managers wait. There is no command yet that rebuilds the cluster from the remaining one.

# Electing a manager, and bringing one back

Figures are from `go test -bench 'Failover|SingleManager' -benchtime 1x ./internal/control/manager`, four runs on 4 cores of a busy machine.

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

## An old disk without a quorum of the others

If the others have no quorum, a manager must start from its own disk, because that is how a cluster returns from a power loss. With an old
disk, a lagging second manager and a missing third, the first two elected each other and lost commits. A fault test lost two that way.
Those two managers cannot tell this case from a power loss after which the third is dead.

| Option | Result |
|---|---|
| Mark the log as outdated when Raft panics with `tocommit` | Built first, and kept for disks that are less than a second old. It needs the leader that knew the manager |
| Wait for all managers | Not built. One dead machine would keep the cluster down after a power loss. It also fails with all three present, because the old and the lagging one can still outvote the third |
| Compare the logs, and start only members that cannot elect a worse one | Not built. A member that is unseen may be a lagging voter, so the rule either blocks the common restart or has races |
| A marker in a tmpfs | Not built. It is gone after the reboot that a restored snapshot implies |
| Witnesses | Chosen. Each manager records its etcd revision on its disk and then publishes it. The other managers and all hosts remember it. A manager votes once all other managers, or a quorum of the managers and half of the hosts, have seen nothing newer |

A counter derived from the clock would have needed no lineage after a restore from a backup, but a clock that is set back makes a current disk look old.
Revisions cannot, because the disk has each one before anyone else does.

The witnesses also cover a single manager, which was the more dangerous case: it would have told the hosts to delete every job that it did not know.
It now refuses all calls but a backup, from the first host that knows better. Hosts keep their data, so the newest disk can still be put back.

`TestOldDiskDoesNotVoteWithLaggingManager` and `TestSingleManagerWithOldDiskOnlyExportsRecords` fail if the comparison is disabled.

A review found two gaps in the first version, each now with a test in `internal/control/state`. A disk from before the first host joined knew
no hosts, so half of them had always answered; it now also waits for a quorum of managers, which it needs to start anyway. And a single
manager recorded its revision from its start, so its own writes could lift a disk that lacked a few records to the revision that the
hosts remembered; it now records nothing until a host has reported.

Limits:

- Hosts sync what they have seen every 5 s. After a power loss of all nodes, they recognize only a disk that is older than that.
- A single manager can answer clients from old records until the first host has connected.
- If a majority of the disks is lost, the managers wait, and must be restored from a backup.

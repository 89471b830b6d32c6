# Constraints, scheduled drains, and changing the managers

A review by three kinds of users found no way to select hosts, to plan a maintenance window, or to change the number of managers without suspending all jobs.

## Constraints

| Option | Result |
|---|---|
| Give the scheduler a cluster of the matching hosts only | Not built. One pass of the queue shares one ledger between jobs with different constraints |
| A parsed tree in each request | Not built. The queue remembers which shapes did not fit, so the constraint must be comparable |
| The text itself, evaluated for each host | Chosen. It allocates nothing, and one function both validates and matches |

The constraint had to enter both caches of refusals (`shape` and `refusalKey`). Otherwise a job that waits for labeled hosts keeps an equal job off the others.
The coordinator must meet it too, because it serves the job's live bases. Mixing `&` and `|` needs parentheses, so no precedence can differ from Slurm's.

`sbatch` used to ignore `--constraint`, and real scripts carry other sites' features. A cluster without any label therefore still ignores it, with a warning.

## Scheduled drains

| Option for a job that cannot end before the drain | Result |
|---|---|
| Keep it off those hosts, like a reservation of Slurm | Only for batch jobs with `--host`. Others move with no loss, and most have no time limit, so the rack would idle from the announcement on |
| Ignore the drain until it starts | Not built. It costs a move that free hosts would have avoided |
| Prefer other hosts | Chosen. A restart still prefers its previous hosts, which have its images |

An eviction is the last step of an agent's stop: a checkpoint and a restart, which waits for hosts. It needed no new state, and also saves batch jobs with `--host`.
The request for a rack is one input of the leader. With a call for each host, ranks could move to a host that is drained next, and a refusal could leave half of the rack drained.

## Changing the managers

| Option for the list of managers | Result |
|---|---|
| etcd's members | Not built. A manager whose disk is being replaced is missing there, and a manager needs the list before its member runs |
| Admit any manager that has the authority | Not built. A removed manager would return at its next start |
| A versioned set in etcd, which the witnesses copy | Chosen. Managers and hosts already exchange and store their revisions, within one lineage, so agents learn the set and a restore resets it with no further protocol |

The set is first stored at the first change. Until then a cluster behaves as before. Adding a manager only enters it in the set; it then joins as one with an empty disk does, as a learner.

What etcd 3.7.4's source and its guide to runtime reconfiguration showed:

- Each member tests `MaxLearners` as it applies a change (`ValidateConfigurationChange`). It followed the number of peers, so members with different settings could have disagreed about a change. It is now a constant.
- A learner is promoted once it has 90% of the leader's log (`isLearnerReady`). It asks only after its own announcement has been applied, so it has every earlier entry.
- Without `StrictReconfigCheck`, etcd removes any member. `checkRemoval` counts those that vote and answer.
- A member answers a message for another member's ID with status 403, which the sender takes as its own removal (`Process`). A single member therefore serves no Raft messages: its disk may be from before the cluster grew.
- The guide calls a removal from two members unsafe, because both must stay up during it. The commands warn at two managers.

Cases that the first design missed, found by going through the states before any test:

| Case | Rule |
|---|---|
| An added manager never starts, and the single one restarts and waits for its answer | A joining manager counts toward no quorum |
| The set is changed first, and the removed manager restarts before its member is removed, so one of two cannot start | The member is removed first, and again afterward |
| A disk from the time of a single manager returns, and neither it nor its `peers` knows the others | Hosts report the later set. The manager stops, and rejoins at its next start |
| `add b` and `remove a` follow each other within the 500 ms in which `a` copies the set, so no agent hears of `b` | The leader copies the set whenever it reads it, and each call's trailer has the addresses |

Twenty runs of the tests under load found two more:

| Failure | Cause |
|---|---|
| 5 of 20: the removed manager panicked | `EtcdServer.IsLearner` panics once the member has applied its own removal |
| 2 of 20: a single manager hung at its first start with a peer address | Raft drops a change of members that follows an election too closely, and `MemberUpdate` has no timeout. It is now repeated |

Clients forget no address, because an announcement may come from an old disk. They wait only for the announced ones, and use the others once those have connected.
Waiting for all would have cost up to 1.5 s in a failover for each removed manager whose machine is off.

A review started the first of three managers with an empty disk, its authority and `peers` of only itself. It founded a new cluster. Both agents exited on its cluster ID, although the other two managers
had a quorum, and `gang status` found no job. That start is now refused without `init`. Agents and clients [now skip such a manager](bug-manager-with-init-founds-second-cluster.md).

Limits: a manager with an empty disk and no `peers` founds a new cluster, as a single manager always has. A host or client that misses the replacement of all managers needs new addresses.

# One harness for the reproducers, and results that do not depend on speed

## The problem

CI runs about 300 scripts, so a failure rate of 0.2% each refuses 46% of all submissions. The scripts had eleven harnesses with their own
copies of the clean-up, the waits and the cluster's start. Each turned a timeout or a failed `gang` command of the set-up into exit code 2.
Reading all scripts showed four kinds of dependence on speed:

| Kind | Example | Now |
|---|---|---|
| A job runs for a fixed time, and the script must act before it ends | `sleep 5`, then `gang suspend` | The job waits at a gate |
| The script polls for a state that lasts milliseconds | SIGSTOP for an output writer, or for `gang put` after 40 MB | The kernel stops the process |
| A transfer must still be in progress | A migration, at the leader's crash | The link is slow until the trigger |
| A timeout is near the duration on a loaded machine | Waits of 5 to 60 s; the failure timeout of 3 s | 120 s; 60 s |

## Decisions

**Two ways to start a cluster stay.** Half of the scripts use `gang up`, and half need flags for single nodes. Replacing `gang up` would have
renamed every host and changed the zones' sizes, with no gain in determinism. All functions that take a node's name work on both.

**A pause in a transfer comes from inotify.** `F_SETOWN` and `F_SETSIG` make the kernel send SIGSTOP at the process's own file operation, and a
watcher continues it until a condition holds. An output writer is not known in advance, so all agents' process groups are stopped.
With polling, one of the original scripts missed its writer in four of four attempts on a loaded machine. `fsfreeze` was rejected because it stops a
writer only at its first write, and `strace` because the agent is a tracer itself. The first version could deadlock: a writer that had continued caused the next event
before the last agent had got its SIGCONT. The watcher now stops all targets once one has stopped.

**60 s is also the failure timeout of most scripts that kill nodes**, because a closed port is found at once. Ten of the converted scripts keep 3 s because they wait for a silent host. So do two that
restart managers from old disks: the longer grace periods hid the bug of one.

**Remaining sleeps** are the trigger itself (a time limit, a hold), or give a wrong event time to happen. To find those on which a pass depends, 39 scripts ran with
their sleeps removed, which is what an arbitrarily slow machine does to them. One failed: it restored the managers before the hosts had the records of the last jobs.
The five scripts of that kind now wait for those files.

## Checks

All runs had four CPUs.

| Run | Result |
|---|---|
| All scripts, 16 at once, b55ae3e | Two exceeded 120 s while they submitted 80 and 1,000 jobs. They now have timeouts of their own |
| All 340 scripts, 12 at once, with this release's fixes | Two failed. One was again the submission of 80 jobs. In the other, a migration did not use the slowed link, because its destination held the checkpoint |
| 239 scripts, 36 at once, 2bbe24b | 211 failed, 7 of them during the set-up. Five of those had races, which are closed |
| The 28 that passed, in their original form | 17 showed their bug, and one missed its trigger. With less load or after a correction, all 18 show it in the new form |
| Nine scripts of later bugs, on the parent of each fix | Eight show their bug |

Two conversions had at first lost their bug. `stop-signal-never-continues` ended at its gate before the replayed stop, and `paused-host-overwrites-final-output` paused the writer too late,
after it had created a temporary file. `recent-manager-snapshot-deletes-job` shows its bug only under light load: its trigger must fit into a period of 5 s of that release.
`waitall-short-count` passes on both builds that were tried, and its original passes on 2bbe24b.

A mistake: the first clean-up killed every process in `jobs -p`. Bash also lists jobs that have exited, and process IDs wrapped within a minute on the
loaded machine. An agent of another script died without a cause during that time. The harness now signals only running jobs, and nodes whose process it has verified.

## The fault campaign

It skipped a fault after five misses, ignored failed operations, and ended a fault after 10 s whether or not the jobs had recovered. So a product that never
found a paused host passed. Its two default rounds had 8 of the 27 kinds, and a miss changed all later random values.

- The sequence of faults and their parameters now depend only on the position. The default 36 faults include every kind.
- A miss is repeated. All 144 crashes at a step took place; the worst needed 20 attempts, because no slot was free for its migration.
- A fault lasts until the jobs advance or report that they wait for a host. 90 s without that is a violation; the slowest recovery took 7 s.
  Managers with `--failure-timeout 5m` now fail the round.
- After each fault one operation must succeed. A limit on the share of failed operations was rejected: 15 to 45% fail in a correct round, mostly for lack of a free slot.

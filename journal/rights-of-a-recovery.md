# The rights of a job that has lost hosts

Ten scripts of independent tests (model-labelled) showed jobs that waited although they could run. They had two causes.

A job loses hosts in three ways: it is `recovering`, it waits for a silent host, or it hands over from a draining one. Each had its own subset of rights.

| Right | Recovering | Waiting | Handover |
|---|---|---|---|
| Keeps the queue off freed slots | On all hosts, also those that it cannot use | No | No |
| Reserves the slots of its restart | Against the queue, but not against moves | All or none | No |
| Preempts | Only the first blocked job | Yes | |
| Ends a quarantine | One host at a time | No | |

And "two hosts for checkpoints" was counted in three ways, none of which matched where a cut sends its copies.

Now `needsHosts` in `recovery.go` selects the jobs and one pass applies their rights, a handover reserves a standby, and `usable_hosts.go` says which hosts count.

## Options

| Question | Option | Verdict |
|---|---|---|
| How does a blocked job collect slots? | Reserve each as it becomes free | A job with 2 CPUs for a rank never gets one while jobs of 1 CPU end one at a time |
| | Close the hosts that it can use | Chosen for the queue. The scheduler had this for a job that may not be overtaken |
| May a later recovery take slots that an earlier one waits for? | No | Both would stand still beside idle CPUs, for up to 10 minutes |
| | Yes | Kept. It takes no more than it had, so it cannot starve the other |
| A small recovery splits a large one's slot | Delay the small one | No delay fits both a restart of an agent and a dead host |
| | Move it when that makes room | Chosen. It also clears a labelled host of ranks that need no label |
| Do moves wait for a blocked job? | All | A straggler's move frees as many slots as it takes, and a rescue prevents a rollback |
| | Those off a host that leaves service, unless they are urgent | Chosen |
| A handover loses its slots | Only refuse its commit | Correct, but each collision would waste a save with frozen ranks |
| | Only reserve | A reservation outlasts neither a leader nor the failure of its host. So it does both |

Only the chosen options were built. The plan of moves is greedy: it fills the blocked job's free slots, and then opens one more at a time by moving ranks into what is left.
It finds no chain in which one move needs the room of another.

## What the tests found

`TestNoJobWaitsBesideItsSlotsOrOvertakesARecovery` runs uneven jobs on uneven hosts through crashes, silences and changes of the leader. It checks from clients' views that no job waits
although it fits, and that no queued job starts on a host that a blocked recovery can use. The previous code fails 8 of its 25 seeds, 6 of them by overtaking. The result passes 750.

- 3 of 500 seeds showed an older defect. A recovering job's held slots canceled a waiting job's standby in every pass, after it had kept a third job from those slots. Only a real placement cancels one now.
- A tester of the change found that [a blocked recovery took the slots of a job in its handover](bug-drain-gives-slots-to-recovery.md).
- The first reservation for a handover counted the destinations of the job's own move twice. The simulation's check of capacity caught it.

## Time of one pass

`BenchmarkWideCluster`: 1,200 hosts, 40 running jobs of 256 ranks and 9,960 queued ones. Each figure is the mean of 10 passes, on a shared machine.

| Fault | Before | After |
|---|---|---|
| None, 4 runs | 33 to 53 ms | 33 to 43 ms |
| 80 hosts have crashed, 4 runs | 54 to 70 ms | 53 to 70 ms |
| 80 hosts are silent, 4 runs | 37 to 38 ms | 36 to 41 ms |
| One host is quarantined for flapping, 1 run | 7,290 ms | 49 ms |

On 100 hosts (`BenchmarkFullQueue`), a pass takes 33 to 35 ms before and 31 to 34 ms after.

With a quarantined host, the previous code tried every queued job on two copies of the cluster in each pass. It now tries each shape once.

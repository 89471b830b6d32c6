# Signals that survive a rollback

## The problem

`gang signal` handed the signal to the coordinator, which sent it to the hosts once and answered at once. A program that stops
cleanly at SIGUSR1 ran to its end if a host crashed 0.3 s after the command had succeeded: the signal was in no checkpoint, and nothing
remembered it. A warning before the time limit would have had the same hole.

## Where a signal is remembered

None of the rejected options was built, so there are no numbers for them.

| Option | Verdict |
|---|---|
| Take a cut after each signal, and answer once it commits | Rejected. A save of large ranks takes minutes, and a program that exits at the signal never reaches the cut |
| Keep it in the coordinator | Rejected. The coordinator dies with its host |
| Store it in the job's record, with one counter in each checkpoint | Rejected. The counter is right only if all ranks get a signal on the same side of the cut, so signals and cuts would have to exclude each other across hosts |
| Store it in the job's record, with a counter in each rank's image | Chosen. A host delivers only outside a pause and copies the counter at the freeze, which needs no agreement between hosts. The same counter travels in a migration, and makes the command safe to repeat |

The client's request ID is stored with the signal, so a retry after a failover of the leader adds none.

## When it is delivered again

| Option | Verdict |
|---|---|
| As soon as the ranks are restored | Rejected. The first cut is taken after 2 s, when a model may have no handler yet, so the signal would kill it. Two equal signals would merge |
| Once `/proc` shows a handler | Rejected. A library may install a handler long before the program replaces it |
| At the running time at which it was accepted | Chosen. The leader estimates that time from the newest cut and the coordinator's progress |

The running time omits pauses and the time lost to stragglers, so that a replay on quiet hosts does not overtake the signal. If the ranks
still end first, an event says so. The warning could not wait that long while the time limit counted lost work too. It [now does](bug-replayed-warning-kills-job.md).

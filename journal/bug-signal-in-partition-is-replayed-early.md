# A signal that was sent in a partition was replayed too early

Found by an independent test of the core (model-labelled), also in 2566f39d. The coordinator's host had lost the managers when `gang signal` succeeded. After a restart the signal preceded its handler, and killed the job.

Cause: the leader gave the signal the running time of the last report, although the ranks had run on.

Fix: the time since the report counts for as long as another host reaches the coordinator's. The first fix counted all of it, on the wrong guess that a late signal costs only time.
An independent test of it (model-labelled) showed `signal-in-outage-is-replayed-late`: a signal for a hung host came 25 s late, after its handler was gone.
Still open: ranks that run on while no host reaches theirs get the signal early.

Test: `test/regression/core/signal-in-partition-is-replayed-early` and `core/signal-in-outage-is-replayed-late`.

Cost: none in a connected cluster.

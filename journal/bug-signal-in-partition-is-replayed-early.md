# A signal that was sent in a partition was replayed too early

Found by an independent test of the core (model-labelled), also in 2566f39d. The coordinator's host had lost the managers when `gang signal` succeeded. After a restart the signal preceded its handler, and killed the job.

Cause: the leader gave the signal the running time of the last report, although the ranks had run on.

Fix: the report's age counts. If that is too much, the replay ends before the signal and is repeated, which costs only time.

Test: `test/regression/core/signal-in-partition-is-replayed-early`.

Cost: none in a connected cluster.

# queue-overtakes-waiting-job

Found by an independent test of the core (model-labelled). A job that waited for a silent host stood still for nine minutes, while queued jobs took each slot that became free.

Cause: Only a job in the state `recovering` held up the queue, and a standby reserves all of its slots or none.

Fix: A waiting job without a standby has [the rights of a recovery](rights-of-a-recovery.md). So has, for a new leader, a job on a host that has not connected yet.

Tests: test/regression/core/queue-overtakes-waiting-job, and `TestWaitingJobGetsSlotsThatAreFreedOneByOne`.

Cost: On a full cluster the queue pauses during an outage. After a change of the leader it waits until each host with ranks has connected or is suspected.

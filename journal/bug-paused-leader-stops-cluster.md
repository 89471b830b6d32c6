# A paused leader stopped the cluster

Found by a round of the fault campaign with three times as many operations, on busy CPUs. After a leader had been paused for two seconds, healthy managers refused every call and every agent as if their disks were old.
The mark is stored, so only a backup and a restore would have ended that. 2566f39d has the same code.

Cause: the paused manager's etcd member caught up before its term had ended. Its sessions sent hosts the next term's revisions under the old term's ID, and the next term took them for commits that it lacked.

Fix: a term sends no revision above the newest at which it has confirmed its leadership. Every later term begins with that one.

Test: `TestDeposedLeaderSendsNoRevisionOfTheNextTerm`.

Cost: hosts learn of a write outside the term, such as a manager's own address, only after the term's next transaction.

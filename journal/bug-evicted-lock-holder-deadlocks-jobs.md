# A lock's holder and its waiters deadlocked

Found by an independent test of the fixes (model-labelled). The holder had lost its host, and the waiters had all slots.

Cause: a [claim](claims.md) lasted while its job waited for hosts.

Fix: a lock is lost after 15 s of that. The job continues inside its critical section, so a lock that another job then keeps is a conflict, and so is a file that has changed.

Test: `test/regression/reports/evicted-lock-holder-deadlocks-jobs` and `TestRestartWithALockThatAnotherJobHasTakenIsAConflict`.

Cost: other jobs can see what the holder had published inside that section, as after a crash under Slurm.

# A preempted lock holder continues after another job has had its lock

Found by an independent test of shared directories (model-labelled). The holder reads the last ID of a list, is preempted for more than 15 s, and appends the next ID, which another job has appended meanwhile. Both succeed. This is open.

Cause: a forfeited lock leaves no trace, so the restart is a conflict only if another job has the lock at that moment. An append is exempt from the conflict of a locked read.

These options were only reasoned:

| Option | Objection |
|---|---|
| The leader records that another job has taken the lock, and the restart is a conflict | It fails a holder whose successor changed nothing, which `reports/preempted-lock-holder-deadlocks-jobs` forbids |
| After any restart with a lock, an append to a file that has changed since its read is a conflict | It fails a job that keeps a lock and shares a log, after a short restart too |
| Both conditions together | Probably right. It needs new fields in the job's record and in the answer to a claim |

Test: the expected failure `test/regression/reports/preempted-lock-holder-repeats-id`.

# A signal in a wait for a lock deadlocked two jobs

Found by an independent test of [claims](claims.md) (model-labelled). They used `flock -w`, and both stayed in a checkpoint.

Cause: at a signal, the tracer repeats the wait as a call that does not wait, which no cut can interrupt. That call waited for the other job's publication.

Fix: the server notes an interrupted wait, and fails the owner's next call at the first denial.

Test: `test/regression/reports/signal-in-lock-wait-hangs-jobs`.

Cost: the signal is up to 0.4 s late.

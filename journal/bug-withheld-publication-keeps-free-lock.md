# `flock -w 5` waited for 30 s

Found by an independent test of [claims](claims.md) (model-labelled). An overwritten file delayed the holder's publication.

Cause: that of [signal-in-lock-wait-hangs-jobs](bug-signal-in-lock-wait-hangs-jobs.md).

Fix: the same. The timer now ends the wait.

Test: `test/regression/reports/withheld-publication-keeps-free-lock`.

Cost: the lock itself stays unavailable for those 30 s, and `flock -n` still waits for them.

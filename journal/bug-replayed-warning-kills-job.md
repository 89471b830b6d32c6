# The replay of a warning killed its job

Found by an independent test of the core (model-labelled), also in 2566f39d. After a host crash, the warning of `--signal` came a tenth of its lead time after the restore, before the script had its handler.

Cause: that bound dates from a time limit that counted rolled-back work.

Fix: the warning is repeated at its running time like any signal, and at the latest when the time limit's clock is where it was. A replay that ends before it needs none.

Test: `test/regression/core/replayed-warning-kills-job`, `TestReplayGetsTheWarningAtItsRunningTime`, `TestReplayMayEndBeforeItsWarning`.

Cost: one optional field of a stored signal.

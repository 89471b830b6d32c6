# `SIGTERM` for only the steps ended an `srun` that waited for slots

Found by an independent test of the fixes of signals (model-labelled). Its step never ran. This was a regression of [step-sigterm-gives-no-grace-period](bug-step-sigterm-gives-no-grace-period.md).

Cause: launchers got the notice of a `SIGTERM` for the whole job.

Fix: they get a notice of their own, which a waiting launcher ignores.

Test: `test/regression/workflows/step-sigterm-ends-waiting-step`.

Cost: none.

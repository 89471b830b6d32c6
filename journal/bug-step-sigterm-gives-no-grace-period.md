# `SIGTERM` for only the steps gave no grace period

Found by an independent test of the fixes of signals (model-labelled). After `scancel --signal=TERM` or `sbatch --signal=TERM@N`, a model below a wrapper was killed after 1 s, and the other tasks of `mpirun` after 0.5 s.

Cause: only the tasks got the signal, so neither their servers nor their launchers knew why one exited.

Fix: both get a notice first.

Test: `test/regression/workflows/step-sigterm-gives-no-grace-period`.

Cost: none.

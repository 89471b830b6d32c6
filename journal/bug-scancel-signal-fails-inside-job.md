# `scancel --signal` was refused inside a job

Found by an independent test of Slurm's commands and workflows (model-labelled). The manual lists it as supported.

Cause: jobs had no call for a signal.

Fix: they have one, with the request ID of the `scancel` process, so a replay sends no second signal.

Test: `test/regression/workflows/scancel-signal-fails-inside-job`.

Cost: none.

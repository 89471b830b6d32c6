# A script's serial part had one task's share of its node's memory

Found by an independent test of other projects' bug reports (model-labelled). With `--nodes=1 --ntasks=4 --mem=800M`, a program of 400 MiB was killed, the model ran on old forcing, and the job was `COMPLETED`.

Cause: each slot had its own limit, and the script runs in the first. A kill counted only if the script then exited with an error.

Fix: the slots of a job script's node have no limits of their own, and a parent cgroup has their sum. A job of `sbatch` whose first slot has had a kill, and no killed task, ends as `OUT_OF_MEMORY` whatever its exit code.
At first any failed task hid the kill, as an independent test of the fix found (model-labelled): `test/regression/reports/failed-step-hides-memory-kill`. The slot's server now says at its exit whether a task was killed.

Rejected: giving each slot the node's limit, and letting the agent's poll of restored shared memory enforce the sum. A node could then take several times its reservation for 0.4 s.

Tests: `TestSlotsOfAPoolShareOneMemoryLimit`, `test/regression/reports/serial-part-gets-one-slot-of-memory`, `test/regression/reports/killed-serial-part-completes-job`.

Cost: one more cgroup for each such node. At the limit, the kernel kills the node's largest process, as under Slurm, and not that of the slot which grew.

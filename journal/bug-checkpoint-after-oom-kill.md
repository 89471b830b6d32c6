# checkpoint-after-oom-kill

Found by an independent test of checkpoints (model-labelled). A cut between the death of a model and the exit of its wrapper replaced the last usable
checkpoint.

Cause: only the failure of the main process refused a capture.

Fix: the PMI session records the PID of its client. A cut is refused while that process has initialized, has not finalized and is dead. The wrapper
runs on, and may start the model again; once the job is held, the rank fails. After a kill at the memory limit with no living MPI process, 16 cuts are
refused, but none once the job is held, because the wrapper may tolerate that kill. A wrapper without MPI that fails later than that still loses the
checkpoint.

Tests: `test/regression/checkpoints/checkpoint-after-oom-kill`.

Cost: a program whose MPI process forks after `MPI_Init` and exits is treated as failed. An optional field in the PMI state.

The 16 refused cuts have since been replaced: see [recorded-endings.md](recorded-endings.md).

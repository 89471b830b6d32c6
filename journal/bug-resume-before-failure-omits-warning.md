# A resume from before a failure omitted the warning signal

Found by an independent test of the fixes of timers (model-labelled). The resumed run reached its time limit without the signal of `--signal`.

Cause: the record still said that the job had been warned, although only the discarded checkpoints included that.

Fix: a return to a checkpoint from before the warning's time makes it due again.

Test: `test/regression/workflows/resume-before-failure-omits-warning`.

Cost: none.

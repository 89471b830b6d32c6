# A task's signals merged in an outage

Found by an independent test of the core (model-labelled). After an outage of under 2 s, a task had got one of four confirmed signals.

Cause: they went through the launcher's stream, and the slot's server sent all that had queued there at once.

Fix: [each process gets the signal directly](signals-in-job-scripts.md) from its agent. The server keeps apart those that a launcher forwards, by the agent's rule.

Test: `test/regression/core/step-signals-merge-in-outage`.

Cost: none measured.

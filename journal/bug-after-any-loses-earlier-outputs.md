# A job after one without a checkpoint lost the outputs of all earlier jobs

Found by an independent test of the clients (model-labelled). It read stale input and exited with 0.

Cause: a dependency without an output was skipped, although its input has its ancestors' changes.

Fix: that input is inherited. If the job ended before it had one, its own dependencies take its place, and the successor waits for their ends.

Test: `test/regression/clients/after-any-loses-earlier-outputs`.

Cost: none.

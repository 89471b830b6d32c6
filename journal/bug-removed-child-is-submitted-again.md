# A replay submitted a job again that had been removed

Found by an independent test of the operator's tools (model-labelled). It appended its line twice.

Cause: as in [replay-resubmits-expired-job](bug-replay-resubmits-expired-job.md).

Fix: the same.

Test: `test/regression/administration/removed-child-is-submitted-again`, and `TestChildStaysWhileItsSubmitterCanReplayTheCall`.

Cost: `gang remove` refuses the job until then, and says why.

# A replayed requeue or signal failed once its job had expired

Found by reading the fixes for replayed calls (model-labelled). A job ran `scontrol requeue` or `scancel --signal` on another, that one expired, and the caller's host failed. The replayed command exited with 1, although it had acted.

Cause: only the other job's record had the result.

Fix: the caller's record keeps the result of a requeue, like that of a submission. A signal to a job that was listed and is gone succeeds, like a cancellation.

Test: `TestReplayedRequeueAndSignalOutliveTheirJob`. No script shows it.

Cost: one more write of the caller's record for each requeue.

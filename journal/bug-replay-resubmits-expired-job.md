# A replay submitted a job again that had expired

Found by an independent test of Slurm's commands and workflows (model-labelled). Its warning was sent twice.

Cause: only the submitted job's record had the request ID.

**The first fix was wrongly recorded as complete.** It kept that record until the submitter could no longer return to a checkpoint from before the job's end. Only its Go test had passed, and the reproducer still failed:
a restored `sbatch` takes a new checkpoint before it repeats its call. That cut is later than the job's end, so the job expired between the two.

Fix: the first rule stays, because a replayed `sacct` needs the whole record. When the job is removed after all, its ID, number and exit code go into the submitter's record, where a repeated submission and `sbatch --wait` find them.
The request ID also moves to the next run of a requeued job. A replay used to print the number that the replaced run had been given.

Rejected: a last call with which `sbatch` releases its jobs. A killed `sbatch` and one restored from 2566f39d never make it, and the leader cannot tell which cut is the first to follow it.

Tests: `TestSubmitterKeepsTheResultOfARemovedJob`, `TestReplayedSubmissionOfARequeuedJobGetsItsNumber`, `TestChildStaysWhileItsSubmitterCanReplayTheCall`, `test/regression/workflows/replay-resubmits-expired-job`.
The original script passed too, but its 1,000 jobs took from 50 s to over 400 s. The adopted one stops the restored `sbatch` and removes the job; `EXPIRE=1` restores the expiry.

Cost: about 55 bytes of the submitter's record for each removed job, for the newest 10,000.

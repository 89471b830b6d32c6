# A replay submitted a job again that had expired

Found by an independent test of Slurm's commands and workflows (model-labelled). Its warning was sent twice.

Cause: only the submitted job's record had the request ID.

Fix: a job that another has submitted is neither expired nor removed until that job can no longer return to a checkpoint from before its end. Keeping only the request's result with the submitter was rejected: a replayed `sbatch --wait` or `sacct` needs the record too.

Test: `TestChildStaysWhileItsSubmitterCanReplayTheCall`.

Cost: such records stay for up to one more checkpoint interval, or while a failed submitter can be resumed.

# Two jobs renamed one item after touching it

Found by an independent test of shared directories (model-labelled). If the winner's rename was published between the loser's `touch -c` and its `mv`, both succeeded, and the loser ended with a conflict.

Cause: the touch imported the file. [The earlier fix](bug-touched-item-stays-in-queue.md) covered a denied claim, but after a granted one nothing examined the base for an imported entry.

Fix: the rename examines the base, and fails with `ENOENT` if the file is gone. A resume or a predecessor can give the job an input that the base lacks, so that applies only to an entry that this server has found there.
A restart between the touch and the rename, or a new file at the name, still ends as the conflict.

Test: `test/regression/reports/touched-item-is-taken-twice` and `TestRenameOfATouchedFileFailsOnceAnotherJobsRenameIsPublished`. The original script raced with the loser's next checkpoint, so the adopted one delays that job's publication.

Cost: one examination for each such rename.

# commit-names-replaced-replica

Found by an independent test of [replica replacement](replica-replacement.md) (model-labelled). A replica host died between two images of a save. The commit came 22 s later and named it for the first, and the loss of the writer then failed the job.

Cause: Only unfinished copies were redirected, where the failure had aborted the cut before. The leader also accepted a holder that was down, as it always had if the host died after its last image.

Fix: The coordinator aborts a save whose results name a host that it has replaced for another fault than a full disk. The leader refuses a commit with a holder that is down, or that is suspected and not one of the job's hosts. A second test found that case: a host that runs another job stays suspected for that job's wait.

Test: test/regression/limits/commit-names-replaced-replica, the coordinator's `testdata/failed_replica`, `TestCommitWithAHolderThatIsDownIsRefused`, `TestCommitWithASuspectedHolderOutsideTheJobIsRefused`, and `TestNoCommitNamesAHostThatDiedAfterItConfirmedACopy`.

Cost: Such a cut is repeated, also one that used to commit with a single live copy. The other replica hosts keep its images if they have ample space.

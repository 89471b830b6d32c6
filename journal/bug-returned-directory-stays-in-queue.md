# A directory that was taken twice stayed in its queue

Found by an independent test of shared directories (model-labelled). A job renamed a directory, the user moved it back, and the job renamed it again. An empty directory stayed at the old name, and the job succeeded. 2566f39d passed.

Cause: a transfer applies the removal of a path once, until a listing lacks it. The job had followed the user's rename and removed the path again between two transfers, so every listing had it.

Fix: a removal is no longer complete once the host has moved a directory of the job to its path.

Test: `test/regression/reports/returned-directory-stays-in-queue` and `TestSecondRenameRemovesADirectoryThatTheHostHasMovedBack`.

Cost: none.

# restored-file-is-overwritten

Found by an independent test of the users' files (model-labelled). The user moved back a file that the job had moved away. The job did not see it, and its `>>` replaced the only copy.

Cause: The whiteout and the input outlived the publication of the removal.

Fix: A lookup retires both ([design](handover.md)). A file that returns after the job has created its own is a conflict.

Test: `TestPublishedPathBelongsToTheHost` and test/regression/files/restored-file-is-overwritten.

Cost: none.

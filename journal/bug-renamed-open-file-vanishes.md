# renamed-open-file-vanishes

Found by an independent test of users' files (model-labelled). A user's file that the job had renamed and kept open had neither name on the host.

Cause: A publication left out the open destination, and applied the removal of the source.

Fix: That removal waits for the destination, with those of the directories above it. It does not if a published file needs the old name, or in an uploaded root:
the file is then in the checkpoint until it is closed.

Test: test/regression/files/renamed-open-file-vanishes, `TestSourceOfARenameStaysWhileItsDestinationIsOpen`,
`TestBlockedPublicationAppliesOnlyTheEarlierRemovals`.

Cost: none.

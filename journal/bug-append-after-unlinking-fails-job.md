# append-after-unlinking-fails-job

Found by an independent test of users' files (model-labelled). A job replaced one hard link of a file and appended to the other, and its output conflicted with
itself.

Cause: The append in place changed the size and time of the link that was still to be replaced or removed.

Fix: The other names are compared with the status from before this transfer's append. If the writer crashes in between, the conflict is still reported.

Test: test/regression/files/append-after-unlinking-fails-job, `TestAppendIsNoChangeOfAnotherHardLinkThatTheJobHasGivenUp`.

Cost: none.

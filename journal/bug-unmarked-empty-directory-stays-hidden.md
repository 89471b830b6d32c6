# A job missed another's lock directory on a file system without extended attributes

Found by an independent test of live bases (model-labelled). The job had removed its own directory of that name after a checkpoint.

Cause: a fetch of that checkpoint could have created the directory, and no mark told that from someone else's.

Fix: a transfer gives a new directory the job's modification time before its mode. If the directory was empty in all snapshots, no transfer alters that time, so another time means another directory.
That does not hold for one that had entries: a transfer's temporary files change its time, and a killed one leaves that. It stays hidden while it is empty.

Test: `test/regression/directory/unmarked-empty-directory-stays-hidden` and `TestOwnEmptyDirectoryStaysHiddenAtEachStepOfAFetch`. `used-unmarked-directory-stays-hidden` is an expected failure.

Cost: one call for each directory that a transfer creates.

# The next holder of a lock missed the lines in an open file

Found by an independent test of [claims](claims.md) (model-labelled). Tasks kept a list open with `exec 3>>list`, and appended to it under another file's lock. Each repeated every item, and all succeeded.

Cause: the unlock synced only the locked file, so the publication that ended the claim left out the list. A job also [kept its own copy of an open file](bug-open-published-file-ignores-host-change.md).

Fix: the unlock of a lock file syncs every open file that was written under it, and the next lock compares the rank's open published files with the base.
The lock of a large file that the job writes guards no other: HDF5 takes one for each file, and closing one must not publish the others half written.

Test: `test/regression/reports/open-file-misses-lock-handover` and `TestNextHolderSeesWhatWasWrittenToAnOpenFileUnderTheLock`.

Cost: an examination of the base for each such file at a lock.

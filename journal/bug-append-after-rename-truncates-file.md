# append-after-rename-truncates-file

Found by an independent test of users' files (model-labelled). A job appended to a file, the user renamed it, and the job appended under the new name. The
writer cut off the first append.

Cause: The record is an attribute, and followed the file. It did not match the new tail, so the writer took its bytes for those of a rolled-back run.

Fix: The record has a hash of its path, and applies only there or after a directory move that the job has followed. One of an earlier release gets that hash at
its next append.

Test: test/regression/files/append-after-rename-truncates-file, `TestAppendUnderAFilesNewNameKeepsTheEarlierOnes`.

Cost: none.

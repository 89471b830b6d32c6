# resume-discards-writes-to-open-file

Found by an independent test of the users' files (model-labelled). After `gang resume`, all writes to a file that the job had opened before its checkpoint were discarded.

Cause: The server reopened files before it hid the rolled-back output, which had replaced this one. So the open inode lost its name, and the original got another inode.

Fix: The originals are restored first, into the open inodes ([design](lost-files.md)).

Test: `TestResumeRestoresTheOriginalIntoTheOpenFile` and test/regression/files/resume-discards-writes-to-open-file.

Cost: none.

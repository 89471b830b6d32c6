# restore-reveals-digest-of-unreadable-file

Found by an independent test of administration (model-labelled). A user renamed another's file of mode 600 to the path of a suspended job's open file, and the
failed resume printed the digest of a prefix.

Cause: The agent hashed the path as root. Even without the digest in the message, the result of the comparison would confirm a guess.

Fix: Before any comparison, the restorer opens the path with the guest's rights, and must get the inode that the agent has open. No message has a digest of what
is at the path. A mapped file that the guest may not open gives the same error whatever it contains.

Test: test/regression/administration/restore-reveals-digest-of-unreadable-file, `TestRestoreDoesNotCompareAFileThatTheGuestMayNotRead`.

Cost: Two injected system calls for each open file that has changed since the checkpoint.

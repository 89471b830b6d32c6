# directory-rename-discards-writes

Found by an independent test of the users' files (model-labelled). After the user renamed a directory, the job's first and later writes to an open file in it were discarded.

Cause: Only directories got their inodes back under the new name.

Fix: An open file does too, at a lookup of the new name or by a search at its first change ([design](lost-files.md)).

Test: `TestFirstWriteToAnOpenFileReachesAPath` and test/regression/files/directory-rename-discards-writes.

Cost: A search of up to 100,000 entries for such a file.

# write-to-replaced-open-file-is-lost

Found by an independent test of the users' files (model-labelled). Two jobs wrote records of one file in place. After the output of one, the other's writes were in no file.

Cause: A lookup dropped the base link of a file that was open and not yet copied.

Fix: The first change links the file at its old path again, so that the output keeps both versions and reports a conflict ([design](lost-files.md)).

Test: `TestFirstWriteToAnOpenFileReachesAPath` and test/regression/files/write-to-replaced-open-file-is-lost.

Cost: One examination of the base at the first change. A write to a file that the user has replaced is a conflict, where Linux discards it.

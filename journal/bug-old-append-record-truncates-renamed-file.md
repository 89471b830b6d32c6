# An append record of 2566f39d truncated a renamed file

Found by reading the code. A job that had appended before the upgrade appended to the same file under a new name, and its earlier lines were cut off.

Cause: those records have no path, so the lines passed for a rolled-back run's.

Fix: a record of lines that the job found in its input belongs to another path. Any other without a path truncates only a file that has the job's mark for this one, and is a conflict otherwise.

Test: `TestRecordWithoutAPathTruncatesNoRenamedFile`.

Cost: a job of 2566f39d that is resumed behind its appends to a log with others' lines gets a conflict.

# interrupted-append-loses-prefix

Found by an independent test of users' files (model-labelled). An append failed on a full disk, another program appended a similar line, and the repetition
dropped the common prefix of the job's line.

Cause: After an interruption, all bytes at the recorded offset that equalled the job's counted as its own.

Fix: The writer reserves the space first, and saves the exact count after a failed write. It announces each write of up to 16 MiB in the record, with the length
that is already synced. After a crash, equal bytes beyond that count only if they are the whole write or end the file, and no other job's record covers them.
See journal/explicit-changes.md for what stays undecidable.

Test: test/regression/files/interrupted-append-loses-prefix, `TestInterruptedAppendKeepsALineThatBeginsLikeAnotherPrograms`,
`TestInterruptedAppendKeepsALineThatEqualsAnotherJobs`, `TestResumeUndoesALongAppendThatWasInterrupted`.

Cost: Two syncs for each 16 MiB. A crash inside a write gives a warning that leaves the job's state alone.

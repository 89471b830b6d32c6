# A consumer that polled an empty queue erased the next item

Found by an independent test of shared directories (model-labelled). A job kept a file open, and repeatedly locked, read, truncated and unlocked it. After one empty poll, it missed another job's item and erased it. Both jobs succeeded. 54c180b9 passed.

Cause: the truncation of an empty file counted as no rewrite, so the unlock did not complete it. The next lock took it for that of `9>lock`, which precedes its lock, and applied it to the newer version.

Fix: a truncation under a lock is a rewrite whatever the size. That of an open counts only under the file's own lock.

Test: `test/regression/reports/polled-queue-misses-new-items` and `TestTruncationOfAnEmptyFileEndsWithItsLock`.

Cost: the publication after such a poll replaces the empty file.

# Two jobs took the last item of a queue file

Found by an independent test of the fixes (model-labelled). The first had emptied the file under `flock`, and kept it open.

Cause: an empty version of an open file did not count.

Fix: it counts if an `fsync` or an unlock has completed it after a truncation.

Test: `test/regression/reports/emptied-queue-gives-item-twice` and `TestLockedFileMayBeNewOrEmptied`.

Cost: none.

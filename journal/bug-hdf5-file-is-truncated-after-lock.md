# HDF5 found an intact file truncated

Found by an independent test of [claims](claims.md) (model-labelled). Tasks that repeat an open while its lock fails crashed with "truncated file".

Cause: HDF5 reads the size and then tries the lock. That call waited for the other job's publication, and moved the descriptor to a larger file.

Fix: an `flock` with `LOCK_NB` that has met another job's claim fails with `EAGAIN` if the size has changed. Its repetition succeeds.

Test: `test/regression/reports/hdf5-file-is-truncated-after-lock`.

Cost: a program that does not repeat that call fails although the other job has unlocked the file a few seconds earlier.

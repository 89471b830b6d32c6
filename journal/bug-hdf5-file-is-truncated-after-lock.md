# HDF5 found an intact file truncated

Found by an independent test of [claims](claims.md) (model-labelled). Tasks that repeat an open while its lock fails crashed with "truncated file".

Cause: HDF5 reads the size and then tries the lock. That call waited for the other job's publication, and moved the descriptor to a larger file.

Fix: an `flock` with `LOCK_NB` fails with `EAGAIN` if the size has changed, and it has met another job's claim or follows an open by under 2 s. Its repetition succeeds.
Without the second condition, 1 of 19 runs under load still failed, because the publication arrived between the open and the lock.

Test: `test/regression/reports/hdf5-file-is-truncated-after-lock`.

Cost: a program that does not repeat that call fails although the other job has unlocked the file a few seconds earlier.

# restart-forgets-pipe-opens

Known from reading the code. Rank 0 wrote to a named pipe before a checkpoint. After a restart, rank 1 in another VM read an end of file from it, and the job succeeded.

Cause: the server knew the opens only in memory, and no restored rank repeats its own.

Fix: the directory's snapshot has them, also for a pipe that was removed while its ends were in two VMs. Refusing cuts during the 10 s of the check would have missed a first open long before the second.

Test: `test/regression/directory/restart-forgets-pipe-opens`.

Cost: one more pass over the inodes in each cut. A checkpoint of an earlier release has no opens.

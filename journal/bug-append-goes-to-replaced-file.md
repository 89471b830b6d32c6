# append-goes-to-replaced-file

Found by an independent test of users' files (model-labelled). A consumer replaced a list under `flock` while a publication waited for that lock, and the job's
line went to the unlinked file.

Cause: The writer opened the file before it waited, and never examined the path again.

Fix: It opens the path again after the lock and directly before each write, and starts over if that leads to another inode. On a file system whose `O_APPEND` is
not atomic between clients, it no longer goes on without the lock.

Test: test/regression/files/append-goes-to-replaced-file, `TestAppendReachesAListThatIsReplacedAtAnyStep`, `TestAppendNeedsTheLockWhereItIsNotAtomic`.

Cost: Two more opens for each append. On NFS, a program that keeps the file locked delays the job's whole output.

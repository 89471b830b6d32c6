# pipe-between-ranks-hangs

Found by an independent reading of the documented limits (model-labelled). Two ranks that opened the ends of a named pipe waited forever.

Cause: Each VM's kernel has its own buffer, and opens a pipe without a FUSE request.

Fix: The mount recognizes an open by its lookup, through /proc/TID/syscall. If two VMs have only opposite ends for 10 s, the job fails and names the
pipe. Not fixed: the data still does not pass between VMs. That needs a relay that takes part in cuts, which was not attempted.

Test: test/regression/directory/pipe-between-ranks-hangs, and `TestOnlyAPipeBetweenVMsIsRefused`.

Cost: a read of /proc for each lookup of a pipe.

A job that ended within those 10 s succeeded, although a nonblocking reader had got no data. The answer to Stop now carries the pending error, and it replaces a success.
Failing at the open would refuse ranks that each use a pipe of the same name for themselves. [Checkpoints save the opens](bug-restart-forgets-pipe-opens.md).

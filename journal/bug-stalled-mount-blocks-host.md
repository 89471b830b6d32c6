# stalled-mount-blocks-host

Found by an independent test of the guards (model-labelled). One user's stalled FUSE mount blocked every start on the host.

Cause: The agent kept each host file open. Each child closes those descriptors in `execve`, which waits for the FUSE server.

Fix: The agent keeps only an `O_PATH` descriptor of a file on FUSE, and `head` reads it. Three more shared waits are bounded or gone: the digest
cache's lock, the permits for sandbox starts (2 s), and the resolution of the host's socket paths (5 s).

A snapshot still opens such a file briefly, so a server that stalls exactly then has the old effect. A process that is closing a file of the stalled
mount cannot be killed.

Such a job did not end until the server answered (test/regression/guards/stalled-mount-blocks-cancel). A sandbox now counts as ended once all of its
threads have been without a descriptor table for 2.5 s. In an exit that follows the release of memory, so the slot is really free. The init is reaped
whenever the server answers; the slot's empty cgroup then stays behind.

Test: test/regression/guards/stalled-mount-blocks-host.

Cost: one process for each read of a host file on FUSE.

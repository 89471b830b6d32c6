# Updates under a lock

[Claims](claims.md) now exclude one user's jobs that publish. This detection covers all other writers.

**Problem.** A lock in a live base held only within one job. The output reported a conflict if a file had changed after the job's first *write*. Another job's output that arrived between
the *read* and that write was taken for the version that the job had started from, and was overwritten silently.

| Option | Verdict |
|---|---|
| Validate every read at the output | Rejected: it fails each job whose forcing changes while it runs |
| Compare the file's change time with the time of the lock | Rejected: the clocks of a file server and a host differ, and a change before the read is harmless |
| Validate each file that is read and later written, with or without a lock | Rejected: a program that overwrites a user's edit without a lock does so under Slurm too |
| Take the version that was read as the input | Rejected: a resume needs the version that the output really displaces |
| Record the versions read under a lock, and flag the input if it differs | Chosen |

The record covers an open for reading, the descriptors that are open when the lock is taken, the job's own published files, and lookups of missing names. It is part of a checkpoint,
and ends with the job's last lock in a live base.

**A second read.** The server cannot tell which read a write depends on. If the later read counted, `n=$(wc -l <f); sed -i ... f` would lose an update silently. If the first counts, a job that
holds a lock for its whole run gets a conflict when it rewrites a control file that the user has edited. The first counts until the job [takes a further lock](bug-second-lock-causes-false-conflict.md), because a conflict loses nothing. The exception is a job whose
only locks are on large files that it writes: HDF5 takes those by default, and they guard no other file.

**Not detected.**

- A lock on a directory, which Linux keeps within the rank, and a lock by `mkdir` or `O_EXCL`.
- A name whose absence the rank's host had cached before the lock.
- An append that was computed from a stale read. Both jobs' lines arrive.

**Cost.** The first lock of an unchanged file that is open for reading takes one `fstat` on the server. Under a lock, each open and each missing name takes an entry in a map.

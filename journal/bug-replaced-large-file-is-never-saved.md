# No checkpoint had a large open file that the host had replaced

Known from the documented limits (K4). After the host removed or replaced an open file of more than 32 MiB in a live base, every restart failed by name until the job closed it.

Cause: a snapshot saves such a file once it has no name, but only the job's own lookup showed that.

Fix: each snapshot first reads the link counts of those files, side by side. It waits 100 ms at most, and a later result applies to the next snapshot.
Their contents are saved if the removed ones total at most 4 GiB, so that a replaced data set cannot fill the disks of a job that no fault would have hit.

Test: `test/regression/directory/replaced-large-file-is-never-saved` and `TestCheckpointSavesALargeOpenFileThatTheHostHasRemoved`. An independent test (model-labelled) showed the same loss in a drain without a fault, and its script passes too.

Cost: one `statx` in the pause for each large open file, which was not timed, and one copy of a removed one.

## What remains

- A checkpoint from before the replacement lacks the file, also that of a suspension: the expected failure `directory/large-file-is-replaced-after-checkpoint`. Only a copy of every open data set would close that window: [the options](replaced-host-files.md#data-sets).
- A file that keeps a name outside the live bases is not saved. On NFS, a file that another client removes is unreadable at once, and one that the coordinator's host removes keeps a temporary name. None of this has run on NFS.

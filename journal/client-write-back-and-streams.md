# What the client may overwrite, print and cancel

## Write-back

**Problem.** Write-back made a backup only of a file whose modification time lay after the submission. Two ordinary cases passed that test
and were overwritten with exit code 0: the result of an earlier job that was collected after this job's submission, and an older file that
the user moved into place. Nothing was synced, while the marker "output written" was, so after a power loss `gang wait` skipped the download.

| Identity of an input | Why not |
|---|---|
| Modification time after the submission | The fault above. It also compares two clocks on NFS |
| Size and modification time | `cp -p`, `rsync -t` and archives with fixed times give other contents the same pair |
| Inode and change time as well | The change time moves with `chmod`, `ln` and the replacement of another hard link, which gives backups of unchanged files. Two writes within a tick still look equal |
| Size, modification time and SHA-256 | Chosen. It costs one hash at the upload, and one read of each input that the job rewrote or removed |

The digest skips pages of zeros, so it does not depend on where a file system keeps holes. Images without one fall back on size and time.

A file in an output directory other than the input directory is never one that the job started from, so it is backed up even if it is older
than the submission. Recording that directory at the submission would spare a nightly job these backups, but the job never saw the file: a
program that appends to it under `mpirun` would silently replace it.

Two clients can write one directory at the same time. A lock on the directory was rejected, because `flock . gang run ...` would wait for
itself. The rename is `RENAME_NOREPLACE`, or `RENAME_EXCHANGE` followed by a look at what it displaced. NFS has neither, so there a window
of one system call remains.

`syncfs` would wait for every other user of a login node's file system. Files are synced one by one, up to 64 at a time, and a file that
replaces another is synced before the rename.

## Replays

**Problem.** The printer skipped as many lines of a replay as it had printed. A program that prints progress by the clock printed fewer
lines in its replay, and its result was among the skipped ones.

Comparing at the end would report the difference, but still hide the line. The printer now keeps a running checksum at each line's end.
The first attempt printed a replay from its first differing line. That failed `TestScaLAPACKSurvives`: most real programs print timings, so
each restart repeated rows of their tables. A line that differs only in its numbers now stands, and its new version goes to standard error.
Such a line can also be a result, so one among the last five is printed again at the end. Any other difference prints the replay from there.

Keeping a mark for every line would grow with the log, so marks before the last 8,192 lines are thinned to one in 16 KiB.

## Stream errors

Any error of the client's own streams canceled the job, as `mpirun` would end it. Here the log is safe in the cluster, so a full disk now
delays the printing, and any other error drops it. A closed pipe ends the client, because `gang run ... | head` must return, but not the job:
a dead `tee` or a broken `ssh` connection gives the same error. A failed read of standard input does not become an end of file, which the
program could not tell from the real one.

Standard input that is complete at the submission goes into the job directory's image, outside its tree. A log image in checkpoint 0 would
have changed the commit and repair paths, and a hidden file would have been visible to the program.

## The environment

A fixed list dropped variables such as `MODEL_SEED` without a word, where MPICH's `mpirun` and Slurm pass everything. The list now names what
to leave out. The settings of MPI's transport are among that, because sites' modules select InfiniBand, which a VM does not have.

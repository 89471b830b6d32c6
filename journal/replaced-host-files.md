# Host files that are replaced under a running job

## Problem

An `apt-get install` upgraded libudev while jobs ran, and their restarts failed with "mapped file has digest". An image named
each mapped read-only file by path and digest. The first guess was that later snapshots ignored the replacement. The code did
save a file that `/proc` showed as deleted, but whole, inside the pause of every cut. The real gaps were:

- The newest checkpoint usually precedes the replacement, for up to a whole interval, and forever if the job is suspended.
- The file may be replaced on the destination only, or its directory may be renamed. The source sees neither.
- An open file, such as a wrapper script, had no digest. A restore continued at the old offset of the new file.
- A deleted program that was a mount of its own failed the restore before the image was read.

## Options

Sizes for one rank of `message_check`, from `/proc/PID/maps` and `gang events`:

| MPI | Mapped system files | Mapped files of mounts | First checkpoint, with the latter |
|---|---|---|---|
| Debian's MPICH 4 | 47 MiB in 19 files | 22 KiB | 3.3 MiB |
| MPICH 5 in `/opt` | 91 MiB in 26 files | 22 KiB | 10 MiB |

1. **Copy every mapped file into each rank's image.** This closes every window. The store shares no blocks between ranks, so 256 ranks
   would store 12 to 23 GiB for each replica, and every restart and migration would move the copies. Rejected on these sizes.
2. **Copy a file once it is replaced.** Free until then, but it leaves the window.
3. **Copy the files of mounts at once, and system files once replaced.** Built in `4343ff9` and removed in `1d2963c`. A routine upgrade
   of all hosts still left jobs unable to restart. With MPI in a mount, each rank stored 47 to 90 MiB, and every round of the fault
   campaign exceeded its bound of 144 MiB a host, by up to three times.
4. **One archive for the job** (chosen). It is one more image in each checkpoint, so replication, repair and collection need nothing new.

## The archive

Each host keeps its ranks' files open, so a replaced file stays readable, also without root. After the ranks resume, the coordinator's
host asks every host for its digests, and fetches the files that the previous archive lacks. Asking needs no new step of the cut and
no waiting for reports. Files that no rank uses any more are dropped. A restart reads the archive, and a migration asks its source,
only for a file that differs on the new host. The ranks of that host share one sealed memfd of it.

Zstandard's fastest level turns the 45 MiB of Debian's MPICH 4 into 15 MiB, in 0.5 to 0.8 s of one overloaded CPU (three runs). A job
pays that in its first checkpoint, outside the pause, and again whenever the image gets a new holder. The first checkpoint therefore
misses the target for stored bytes.

| Four ranks, MPI in `/opt`, one run on a busy machine | Result |
|---|---|
| First checkpoint; the second and third | 31 MiB; 2.9 and 2.5 MiB |
| Restart with unchanged files | 0.21 s |
| Restart after the program and its libraries were replaced or deleted | 0.55 and 0.70 s |
| Output after these, and a migration | Equal to an undisturbed run's |

A round of the fault campaign with MPI in a mount then peaked at 85 MiB a host.

Mapped files above 1 GiB and open files above 128 MiB are usually data sets, and are copied only once they are replaced. A large open
file is not hashed either, because a checkpoint would wait for that. Eight samples of it are compared.

## What failed

- The first version took a known inode under a new key for a renamed file. On overlayfs in Linux 6.1, `stat` and `/proc/PID/maps`
  give different device numbers. A checkpoint after a migration in QEMU stored 56 MiB instead of 2.6.
- A pre-copy opened files only by path, because the links of a running process change. A rank whose program was deleted after a
  restart could then not migrate. The pre-copy now opens the link with `O_PATH` and checks its target.

## Data sets

Two bugs remained for open files above 128 MiB. A suspended job could not resume once such a file was removed. And a file without a digest
was accepted on eight samples, its size and its modification time, so a resumed rank read on in other data.

| Option for the removed file | Result |
|---|---|
| Raise the limit for every checkpoint | Each job with an open data set would compress and replicate it before its first commit, to cover a window of one interval. Not built |
| Keep a descriptor or a hard link on the host | Lost with the agent, useless on NFS, and impossible in a read-only tree. Not built |
| Refuse to suspend above a budget | A preemption would fail for every job that reads a large data set, although such files are rarely removed. Not built |
| Copy up to 4 GiB in the checkpoint of a suspension (chosen) | Running jobs pay nothing. Above the budget, a resume names the file, and succeeds once it is back |

The budget is the job's, not each rank's, because the archive passes through one host. So a rank cannot know whether its file was selected. Its image has
only the digest, and a restore asks the archive after the host's file has failed to match. A file that changes during its copy is not offered again, or it
would fail each attempt of the suspension.

Without a digest, a restore now requires the same inode, birth time and change time. That refuses two things which used to pass: a host's own copy of a file
above 64 GiB, and such a file that has only grown. Neither can be told from other contents without reading it all. The modification time was also too weak
for a file that has a digest, since `touch -r` sets it back. Samples remain only to verify images of the first release.

The first version of the new reproducer failed in 2 of 20 runs. It swapped the mounted directory itself with two renames, and a restart between them failed the job for a missing mount.

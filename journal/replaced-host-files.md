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

1. **Copy every mapped file.** This closes every window. The store shares no blocks between ranks, so 256 ranks would store 12 to
   23 GiB for each replica, and every restart and migration would move the copies. The target is 1.2 times the changed bytes plus
   1 MiB a rank. Rejected on these sizes; not timed.
2. **Copy a file once it is replaced.** Free until then, but it leaves the window.
3. **Copy the files of mounts at once, and system files once replaced.** Chosen. Users rebuild their own programs often and
   without notice, whereas an operator can take a checkpoint after an upgrade. The limit of 128 MiB a file keeps mapped data sets out.

The cost of 3 falls on a job whose MPI is itself a mount, such as a conda environment in a home directory: its first checkpoint
stores about 90 MiB more for each rank, which misses the target once. One image of host files for each job would make option 1
affordable, and is the next step.

A copy is read after the ranks resume, and is not read again once an accepted image has it. The pause gains an `open` and an `fstat`
for each mapped file; this was not timed. A restore prefers the host's file, so that ranks share its page cache. Otherwise it maps a
sealed memfd. It compares the digests again at the end, because the restorer opens files by path.

## What failed

- The first version took a known inode under a new key for a renamed file. On overlayfs in Linux 6.1, `stat` and `/proc/PID/maps`
  give different device numbers. A checkpoint after a migration in QEMU stored 56 MiB instead of 2.6.
- A pre-copy opened files only by path, because the links of a running process change. A rank whose program was deleted after a
  restart could then not migrate. The pre-copy now opens the link with `O_PATH` and checks its target.

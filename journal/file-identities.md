# File identities, directory offsets and lock owners

## Problem

libgfortran and HDF5 find an open file by `st_dev` and `st_ino`. Each mount of the job directory has another device number, so after
a move `INQUIRE(OPENED=)` said no, and a model opened its history file again and overwrote it, with exit code 0. The restored `/tmp`
also had other inode numbers and directory offsets, so `readdir` skipped and repeated entries. Inherited `flock` and OFD locks
belonged to a process instead of a description.

## Options for identities

Only the last was built and timed.

1. **Reproduce the numbers.** The kernel takes anonymous device numbers from one pool for the host, and no call selects one. tmpfs
   counts inode numbers, so a restore could use up the gaps, but that takes as long as creating every file the program ever had.
2. **Export `stat` from the preloaded library.** It misses static programs, the loader and the calls inside glibc.
3. **`SECCOMP_RET_TRAP` with a handler in the guest.** A program can block or replace `SIGSYS`, and `execve` removes the handler.
4. **Execute `stat` in the agent.** The agent would look up files on a mount that it serves, and could never exit if it were
   killed meanwhile. It would also have to imitate the guest's permissions and `/proc/self`.
5. **Translate the guest's own call** (chosen). Only a restored sandbox notifies the agent. The agent attaches with ptrace, requests
   an interrupt, lets the call run, and edits the result at the stop before user mode. `getdents` works on a duplicate of the
   descriptor instead, because a pending interrupt ends it after one entry.

A notification is slow, and a signal can end it with `EINTR` until the agent has received it. So `libgang.so` overwrites the entry
points of glibc's `stat` family with jumps to its own versions. They mark the call so that the filter passes it, and translate from
a mapped copy of the table. A generation number makes them repeat a call that a restore has split.

Best of 20 batches, on 4 CPUs of a machine with a load average of 80:

| Call | Without `gang` | Before a restore | After, dynamic | After, static |
|---|---|---|---|---|
| `stat` of a host file | 1.14 µs | 1.18 µs | 1.17 µs | 74 µs |
| List `/etc` | 53 µs | 50 µs | 194 µs | 430 µs |

The first version stalled the init: its main thread carries the filter, and `os.ReadFile` calls
`fstat` before the listener is served. The init now uses plain reads during a restore.

## Uniqueness

The table has an entry for each preserved file and for each device. New files in `/tmp` get an offset above the preserved numbers.
On other devices, the one file whose own number equals a preserved one gets an entry with bit 62 set. A seeded test draws small
tables, in which collisions are frequent, and checks that the mapping is injective. Substitutes were shared by digest, which gave two
files with equal contents one identity; they are now shared by digest and path.

A rank that was never restored is not observed, so a host file that it only passed to `stat` is unknown to the checkpoint.
Observing every rank from the start would make all static programs pay for the notification.

## Directory offsets

Creating the entries in their old order does not reproduce offsets: tmpfs leaves gaps, and ext4 hashes names with a seed of the file
system. A checkpoint therefore saves the names and offsets of each open directory, and the agent serves `getdents` from that list.

## Locks

FUSE names a lock's owner by a keyed hash of a kernel pointer, and does not say whether an `fcntl` lock is an OFD lock. The guest's
`F_GETLK` and `F_OFD_GETLK` carry exactly these two values, so a checkpoint injects both with a reserved range, and the mount
answers with the owner. The restore passes the old owner in the same way, and the server transfers its locks. An `ioctl` would have
named the handle, but not the owner. A rank that never locked a file makes no query.

## Files that are only passed to stat

The last paragraph under Uniqueness left a wrong answer: a rank compared a host file's inode number across a move to a host with its own copy.
The first remedy, reading the paths from scripts, missed each path that came from a data file.

1. **Derive the number from the path.** It needs the canonical path in every `stat`, separates hard links, and hides a replaced file. Not built.
2. **Send every `stat` to the agent.** A notification took 65-75 µs on a machine with a load average near 100, against 2 µs for the call. It would
   also expose the loader's calls in `dlopen` to `EINTR` from the start. Not built.
3. **Record the first `stat` of each file in the guest library** (chosen). A hash set in memory that the VM's processes share makes a repeated call
   one lookup. A new file costs an `O_PATH` open and a `readlink`, so the guest's kernel resolves links through the job directory. Snapshots read the log
   into the paths whose identities they already kept. Network file systems are skipped: their numbers are the same on all hosts, and a lookup could stall a pause.
4. **Notify the calls of static programs from the launch on** (chosen too). A seccomp filter cannot tell a static program, but it sees the instruction
   pointer, and the loader and all libraries lie above 4 GiB. A position-independent static program lies there too, and stays unobserved until its first restore.

Four alternating runs of each, on 4 CPUs at a load average of about 100:

| | b55ae3e | With 3 and 4 |
|---|---|---|
| Import of 18 packages of Python's standard library | 102-120 ms | 103-155 ms |
| Repeated `stat`, dynamic | 1.8-2.3 µs | 2.0-2.2 µs |
| Repeated `stat`, static | 1.1-1.3 µs | 270-330 µs, as after a restore |
| Pause of a checkpoint after that import | 4.5-13 ms | 6.8-16 ms |

The snapshot looks each path up again instead of saving the number that the guest saw. Otherwise a file that was replaced since would get its
predecessor's number at a restore, and a program that watches for the replacement would miss it.

## Position-independent static programs, and more than 32,768 files

A filter cannot tell such a program from the loader. Options:

| Option | Verdict |
|---|---|
| Exempt the page offsets of the loader's calls | Address randomization keeps them, but a static glibc has the same function at the same alignment, so 1 in 256 programs would escape. Not built |
| A second filter for that process | It cannot share the listener, and `SECCOMP_RET_TRACE` fails once a debugger takes over. Not built |
| Stop such a process at every call | It slows each message. Not built |
| **Notify every `stat` that the guest library has not marked** | Chosen. It also covers inline calls, such as Go's. The loader's calls are passed on without a stop, and [are repeated after `EINTR`](shared-tracer.md#modules-that-glibc-loads) |

When the guest library's log is full, it leaves the call unmarked, and the agent records the file. At first that began at 32,768 files, and `find /usr` took over 60 s instead of 4. The log
now has 32 segments of that size, which a process maps as they come into use. Beyond 32,768 paths, a snapshot looks up those that were examined since the
last one and 32,768 others in turn. So a replacement that the guest has not seen can be noticed a few checkpoints late, as one after the last checkpoint is never.

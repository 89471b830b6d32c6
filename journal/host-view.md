# A job's view of the host's files

## The problem

A VM had the system directories and a list of mounts, which the client derived by parsing the job's scripts. Every wrong guess was a silent wrong answer. A wrapper that
computed its restart file with `date` started cold. A converter in `PATH` was missing. A file that was mounted alone kept its old version. About 1,200 lines of scanner had
grown one rule for each counterexample, and a namelist defeats any of them. So the job now sees the host, and the client parses no script.

## The root directory

Each entry of the host's `/` is cloned recursively and made read-only, onto a tmpfs. Using the namespace's own tree would save the clones, but stored jobs need `/.gang`, which cannot be created there.

- **Later mounts.** Propagation copies the host's flags, so an automounted file system arrives writable under a read-only parent. The init polls its mount table and sets the
  flag. That alone has a window, which Landlock closes for everything but `chmod` and `utimes`. Landlock alone would give `EACCES` instead of `EROFS`, and never cover those two.
- **Named pipes.** A read-only mount does not protect them, and Landlock's `WRITE_FILE` does. I expected that to be exact. It is not: Landlock walks up through mount points, so the rule for the private `/tmp` or `$HOME`
  also applies to every host tree that is mounted below it, and there are no negative rules. An idmapped mount without groups refuses all writes, but also reads by group. An overlay gives each pipe its own buffer, but is not live.
  What remains is a search of those trees at the start, bounded to 4,096 entries. Reading a pipe cannot be refused apart from reading files.
- **Sockets.** Version 9 of Landlock refuses them exactly. Older kernels keep the covers over the sockets that exist at the start, and hide `/run`, which was not visible before either.
- **Mount points are the host's now.** With a scaffold as the parent, `../wind` stayed old. With the live parent, the kernel detaches the job's mount when the host removes the directory, and moves it
  on a rename. Nothing prevents that, and a detached mount cannot be attached again, so each freeze and the exit check the mount table and restart the job; a batch job fails by name. My first version did the same for
  roots that are files. A `latest.nc` that is replaced more often than the checkpoint interval would then never let the job advance, so files are mounted again from a spare mount. That alone was a silent wrong answer: see [below](#a-linked-file-that-the-host-replaces).
- **Temporary directories** show the entries that hold a root or a path that the command line or environment names. Showing only those with roots would have broken `gang run /tmp/build/model`.
  At first every variable counted. That made an existing `SCRATCH=/tmp/ada` read-only, so now only search paths do.

## The home directory

It must be readable and live, writable anywhere that it was, saved, and fast for Python.

| Option | Why not, or what it costs |
|---|---|
| tmpfs with a read-only mount of each entry | `~/.cache` and `~/.config/matplotlib` are either readable or writable. It is the fallback for a host without overlayfs |
| A union in FUSE | Exactly live, but every import and mapping would go through the agent, with a page cache for each VM. Not built, so not measured |
| Copy on demand, by seccomp | A notification for every open for writing, in every job. Batch jobs have no listener |
| One overlay for all of it | It copies a file when it is opened for writing, and Fortran opens its input read-write by default: every rank would copy the forcing data into its memory. `EROFS` makes it fall back to reading |
| **An overlay, with read-only mounts of the directories without a leading dot** | Chosen. Data is exactly live. A write below such a directory now needs `--write`, and then reaches its true path |

That last point breaks `mkdir -p ~/logs; echo >~/logs/today` on a host that has `~/logs`, which used to land in `gang-home`. Leaving small directories in the overlay would repair it, but would turn a loud failure into
silent stale reads of data, by the copy at a read-write open and by pinned lookups. I looked for a way to refuse only the copy of a file: Landlock on the overlay's creator does not work, because the kernel judges the work directory by the
upper layer's mount (reasoned, not run). The cure is a file system that copies at the first write.

What the overlay needed:

- It caches lookups, also negative ones, and a local file system cannot invalidate them. Reconfiguring the superblock drops the unused ones, so the agent does that every 20 ms. An open file pins its lookup. For files directly in
  `$HOME` the agent then mounts the new version. Below a dot directory it does not look, which is the remaining limit.
- Dropped directories get new inode numbers, which would break `rm -r` and `find`. `xino=on` keeps them.
- A layer cannot have locked submounts, and `gang up` has its FUSE mounts in `~/.local`. The agent therefore passes a clone without submounts.
- Secrets are whiteouts in a middle layer. Unlike a cover, that also hides a `~/.ssh` that is created later.
- On Linux 6.1, `rm -r` of a host's directory failed with `EIO`, because tmpfs has no user attributes for the opaque mark. I had expected that only for creating it again. A root agent now creates the overlay itself there, with trusted attributes.
- A checkpoint lists the upper layer, but reads and restores through the overlay, so identities, mappings and stored images use the code of `/tmp`.

Importing numpy with three subpackages, 15 times in a job, alternating three times with b55ae3e on a loaded machine; medians in ms:

| Environment in | b55ae3e | Now |
|---|---|---|
| `~/env` (a mount) | 102, 93, 92 | 97, 99, 91 |
| `~/.local/env` (the overlay) | 121, 93, 99 | 103, 95, 125 |

Starting a sandbox takes 42 ms of CPU time instead of 26 with a large home directory, where most of the added calls are the search for pipes. `gang batch true` took 132 to 153 ms instead of 118 to 135.

On an idle machine with 32 cores, 128 ranks of `true` on two hosts take 1.55 to 1.56 s, against 0.87 to 0.93 s just before this design. Other changes lie between those commits. A first profile showed `filepath.Rel` and the
resolution of hidden paths, which are now cheap, and the rest is flat. My guess, not tested, is the kernel's global mount lock: each VM keeps a copy of the other VMs' hidden FUSE mounts, which a user namespace may not detach.

A later profile of the agents and their children supports that guess only in part. On four loaded CPUs, a VM's processes take 49 to 56 ms of CPU time with 16 VMs on a host, and 50 to 62 ms with 64, so
the quadratic term is small there. What grows with the mount count is about 9% of the samples: reading `mountinfo` 3.9%, `open_tree` 3.5% and copying the namespace 1.2%. The mount watcher's wake-ups are not visible.
Listing the machine's nodes for each VM was 3.6%, so concurrent starts now share a listing. The gain is within the noise: 2.02, 2.53 and 2.67 s of the agents' CPU time for 128 ranks before, and 1.98, 2.17 and 2.34 s after.
Four CPUs cannot show contention for the mount lock, and I have no profile from an idle machine with 32, so the 0.7 s remain unexplained. The next experiment is a launcher that detaches the
other VMs' mounts in a namespace of its own before it creates the user namespace.

## A linked file that the host replaces

Until the file was mounted again, the job read the host's version or got `EROFS`, and succeeded. A chain needs no outside action for that, because a predecessor's output replaces the file.
Only the last option was built; the others are reasoned.

| Option | Result |
|---|---|
| A tmpfs as the parent, with a mount for each entry | The host cannot detach the root. But each sibling costs a mount in each VM, and a new or replaced one is late and briefly an empty mount point |
| A read-only overlay as the parent, with the root's name in its top layer | No mount for each sibling, but those are 20 ms late, stay old while they are open, and get another device number |
| jobfs serves the parent, with the host's directory as a live base | Right, and would also survive the removal of the parent. It needs a union in jobfs |
| Write the output in place | Covers only gang's own replacements, is not atomic, and cannot fence a paused host |
| Start a successor after the output is written | `gang wait` may write it at any later time |
| Every replacement loses the mount | Each batch chain that changes a linked file would fail |
| A replacement loses the mount only if the job has changed the file | The job still reads a foreign version of an unchanged file |
| **A replacement loses the mount unless it has the job's contents** | Chosen. A lost mount restarts the job or fails a batch job by name. Otherwise every read in between was right |

The price is a restart, or a failed batch job, whenever the host puts other contents there, even if the job never looked. A job whose linked file is replaced more often than it checkpoints does not advance.
Until the init has compared the two, an open for writing gets `EROFS`. A file that the host renames away gives no event, so its name can be missing for a second.

That `EROFS` is a wrong answer for a program that ignores it, and it leaves no trace that the init could find. So a job with checkpoints now restarts after every replacement. That also closes
a race in which the host replaced the file again between the comparison and the mount. Once batch jobs could restart too, the comparison was deleted.

A log line from the host's version was once seen in `gang logs` in 2 of 20 runs. I could not repeat that: not in 120 runs with the build that recorded it, nor in 136 with this one, which included failed, canceled and suspended jobs and CPU contention.

My first version mounted first and compared afterwards, to shorten that interval. The job then appended before the comparison, and a correct chain failed in 5 of 20 runs.
The spare mount used to be cloned from the target, which the host could replace just before, and the job would then have kept the host's file. The target is now cloned from the spare.

## Hosts that lack a directory

Without the scanner, nothing says which directories a job will read. Requiring every mount or directory of the previous host would refuse restarts for a snap or a deleted sibling. Requiring none is the silent
wrong answer. And a deleted directory must not be refused, because programs may be deleted while a job runs. So an image records the file system of each path that the submission names or a
checkpoint found in use. A missing path counts as deleted if its nearest ancestor is on that file system, and as lacking otherwise. Variables such as `NVM_DIR` name paths that a job never uses, and would pin it to the submitting host,
so for them only another type or mount counts. Network mounts are compared by the mount table, without I/O.

A script that read a file between two checkpoints left no trace, and went on without the directory. Each open on a local mount of the VM is now reported by fanotify, and the
paths that `stat` has found were already logged. Wrappers in the guest library would miss static programs and glibc's own opens, and seccomp would add a round trip to every open. Network file
systems are not marked, because the kernel opens each file again for the event. The first use of a directory after a restart stays undetected, as it is at the job's start:
Linux reports a failed lookup only to the file system.

## The home files of a suspended job

The init copied them to `gang-home` at its exit, which a canceled suspended job never has. Copying at the suspension would show a resumed job files that an undisturbed one lacks. The export of a job that has ended
at a checkpoint now reads them from the VMs' images.

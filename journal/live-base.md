# Roots with a live base

## Problem

A root was an uploaded copy at its true path, so it hid the host's directory. Forcing that arrived in a linked directory was never seen, and the job succeeded. `$HOME` was an overlay, which copies a
file when it is *opened* for writing: Fortran then read a stale file, or ran out of memory, and existing directories had to be read-only. A job script that expects a shared file system could not run at all.
Nine reproducers had these causes or the one [below](#mount-points).

## Who reads the base

| Option | Result |
|---|---|
| Each client looks names up in its host's base, and tells the server what it changes (the plan in [mounts-and-roots.md](mounts-and-roots.md)) | No round trip for a lookup. But inode numbers, locks and leases need one inode for each file, and two NFS clients disagree for seconds, so an entry would come and go. Not built |
| The server reads everything | One view, and simple. All data of 256 ranks would pass through one host |
| **The server resolves names, and each host reads data and confirms attributes itself** | Chosen. A lease on a file of the base means only "the job has not changed it". A host that finds another file at the path asks the server, which holds the right one open |

The server does its I/O without its lock, and executes the call again with the result, as it does after a recall.

## What the job's state has

An entry that a lookup finds is a *base link*. The first change at or below it *imports* it: the link becomes an input, with the size and time that the base had. A tree without its base links is
then an ordinary one, and the export, the write-back, the conflict rules and the chains needed almost no change. I had expected to need a second applier.

A whiteout names versions, not a path. One for the path would hide the `STOP` file that a user creates a second time. The job's own published versions are recognized by the range of times that the inode had
in snapshots, which the encoder extends at no cost. So publication records nothing.

## A resume behind a written output

The output of a canceled job has what it wrote in its grace period, and the resumed job must not read that.

| Option | Result |
|---|---|
| The job's record lists the names before each transfer (the earlier plan) | Hides new files, but cannot bring back one that was overwritten. The record would grow with the output |
| The job's state keeps each original | `rm -r` of last month's results would first copy them into every checkpoint |
| An undo directory in each root | The top of a shared path is not writable |
| **The resumed server reads the output's tree, which the record retains anyway, and the transfer keeps a hard link of what it displaces** | Chosen. It costs nothing until a resume. The price is hidden links beside the files of a job that failed and is never resumed |

One output is not enough for a job that is [resumed repeatedly](repeated-resumes.md).

The first version asked the job's view for the resume point, which the view for a host's task lacks. The random link test found that in its second seed: the resume failed, and named the file.
With 24 seeds it found two more. A successor that started before the last transfer saw what the undone output had created, so it now inherits the whiteouts. And a link that the undone output
had replaced by a directory was taken for someone else's change, and stayed missing.

## Appends

Comparing the tail with the file cannot tell a repeated transfer from another job that appended the same line. The record of a job's output is deleted with its final transfer, which may still be repeated.
So the file itself has a record for each job, written before and after the append. What a rolled-back run appended is truncated if nothing follows it, and is a conflict otherwise.
A file that the job creates with `O_APPEND` has a tail at offset 0. Without that, five of six array tasks that began one log ended in a conflict.

An append is written in place, and gets the job's time only afterwards. A job that removed the file after its checkpoint saw it again while the publication ran, and its next `>>` would have continued the old lines.
Pausing a publication at every third step showed that in 3 of 16 runs. An open-ended range of times would hide every later file of that name. So the server lists the appended paths at each snapshot, and ignores a removed one
until that snapshot is published. For a `gang fetch`, of which it does not learn, it [reads the append's record](bug-fetch-shows-removed-file.md).

Equal contents were no conflict at first. Three tasks that each raised a counter under `flock` then all succeeded, with a counter of 1. They now count if the job had read the file or taken a lock.

## Python

Importing numpy with three subpackages, 15 times in a job, alternating three times with b55ae3e on four CPUs of a machine with a load of 15 to 25; medians in ms. For b55ae3e the directory is a `--mount`.

| The environment in `$HOME` | b55ae3e | Now |
|---|---|---|
| Through the job directory, with every call answered by the server | 129, 159, 129 | 581, 624, 794 |
| A virtual environment that the script activates | 138, 119, 136 | 132, 204, 148 |
| A package in `PYTHONPATH` | 125, 142, 148 | 176, 211, 203 |

Again at a load of 150, after the hosts began to confirm attributes and missing names themselves:

| The environment in `$HOME` | b55ae3e | Now |
|---|---|---|
| Through the job directory | 118, 164, 139 | 817, 575, 697 |
| A virtual environment | 126, 142, 132 | 154, 154, 154 |
| The same in a batch job | 148, 174, 144 | 234, 158, 196 |
| A package in `PYTHONPATH` | 144, 160, 132 | 185, 190, 194 |

I expected the confirmation to halve the first row, and it gained nothing that this load let me see. It stays, because it takes those calls of all ranks off the one server. A later profile, at a load of 140 with the packages six directories deep, had 860 ms against 140: 1,110 calls of `stat` took 60% of the time in system calls and 215 opens 19%, while the server and the client used a third of one CPU.
Each component of a path is a request, so the time is latency, and no function stands out.

A call through FUSE cannot meet 1.5 times: an import opens about 200 files, and the kernel may cache nothing that another rank or the host can change. So the libraries of an environment are read-only
mounts of the host's directory, as all of `$HOME`'s directories were before. This is a search for markers, but a miss costs only time, and a wrong hit gives `EROFS`. The directories on the way to such a mount are
cached in the kernel for a second; no rank can remove them.

## Other costs

The second of those runs, in µs for each of 500 files:

| Call | b55ae3e | Now |
|---|---|---|
| Create in the working directory | 211, 180, 161 | 196, 197, 223 |
| Rename there. `$HOME` is now a second root on that file system, so the call is notified | 454, 571, 352 | 900, 715, 903 |
| Create in a linked directory, which has a live base and so no delegation | 215, 193, 196 | 1,137, 908, 1,515 |
| Rename there | 505, 476, 500 | 1,436, 834, 1,285 |

## The job's own directories

A directory that the job created had no base, so that creations in it could be delegated and no earlier entry could show through. It then missed the files of other jobs that ran the same `mkdir -p`.

| Option | Result |
|---|---|
| A base only for a name that the job has not used, as under `sbatch` before | `rm -r out; mkdir out` and `mv staging out` still miss arrivals |
| One range of times that hides everything below a removed directory | Constant size, but one extracted archive stretches the range over decades, and it would hide each `cp -p` |
| **A whiteout keeps the whiteouts of the removed directory's entries, and the next directory at that path inherits them** | Chosen. A resume builds the same from the output that it undoes |

It cost the delegation, until that was [extended to live directories](job-directory-speed.md#creations-in-live-directories): a creation in such a directory was like one in a linked directory in the table above, about five times slower. Each removed file that a checkpoint had keeps 128 bytes of metadata, now also below a removed directory.

## A directory that the job has removed

A publication or a fetch of an earlier checkpoint can create a directory after the job has removed it. Its identity is unknown, so the whiteout hid every directory of that name, also someone else's.

| Option | Result |
|---|---|
| End the whiteout at the next publication | The server does not learn of a fetch, and a job without publications would keep it |
| A hidden link beside each directory of a provisional output | Exact without extended attributes. But the links stay in every tree that a consumer moves or archives |
| Show every hidden directory that has a foreign entry | `mv incoming batch; mkdir incoming` would get `EEXIST` if a file arrived during the copy, and so would the replay of `mkdir out` after the user has put a plot there |
| **The transfer's mark. Without one, a foreign entry, but only if the base lacked the directory at its removal** | Chosen |

The mark follows the `mkdir`, so a transfer creates a directory with mode 1700 and changes that after the mark. A temporary name and a rename would do too, but NFS has no `RENAME_NOREPLACE`.
The manifest has only hashes of the ancestors' IDs, so a successor takes any job's mark for its own, and relies on the entries.

My first version dropped the whiteout of a restored directory without an identity. The model test failed in its first seed: that had also hidden the subdirectories of a renamed tree.

Without extended attributes, an empty directory can be told from the job's own only [if that never had an entry](bug-unmarked-empty-directory-stays-hidden.md).

## Published files

A published file stayed the job's own, so the job missed a later edit or removal.

| Option | Result |
|---|---|
| Turn it into a base link once it is published | The next transfer removes marked files that the job no longer lists, and `gang fetch` and successors would lack it. Each NFS client would also have to see it first |
| The same, once the server has seen the published version | Misses a consumer that moves the file away at once |
| **Keep the copy, compare it with the base at each lookup, and drop it only when they differ** | Chosen. The mark does not match such a file either, so no transfer touches it. A lookup of a published file costs a round trip and a `stat` |

An NFS client caches a name's absence, which looks like a removal. So a difference counts only after `statx` with `AT_STATX_FORCE_SYNC` on each directory of the path, which makes the client drop the names of a changed directory.
Absence also must not be the result of a file that was never written there: for the paths that a publication has diverted, with another output directory, and for private dot files, the job keeps its copy.

At first any warning ended the comparison for the rest of the job, even one about a file that the job could not remove. The job's record now has the diverted paths, shortened to 4 KiB, and the newest publication that had one.

A file that a rank has locked or open for writing is not compared. Dropping the copy would send later writes to an inode without a name, and give a second locker another inode. Turning the inode into a base link
in place is right only for an edit in place, and would reuse version numbers by which clients cache blocks. [Both now exist](bug-open-published-file-ignores-host-change.md) for a file that is not locked.

A shared log is superseded whenever another job appends. The job's next append then starts a new tail, which the file's record would take for a replay, and it would truncate the earlier lines. So a tail has
its offset among all the job's tails at that path. A resume can go back to the previous tail; the record has that one's hash, and the transfer skips it.

## Hard links

| Option | Result |
|---|---|
| Overwrite the file in place at the output | Reaches every name, also outside the roots. But it is not atomic, the original that a resume needs is such a hard link, and a file that the job removes after writing it has no entry |
| **Search the live bases at the first change of the contents** | Chosen. The export, chains and resumes already handle names that the tree has |

The search reads inode numbers from directory entries, outward from the file, and stops when it has all names. Its listings are cached for ten times what they took, for a job that overwrites a tree made by `cp -al`.
A name outside the live bases is not the job's to write. It keeps the old contents, and a warning names the file.

## Directories that the host renames

The server does not know which directories are current ones, and cannot hold a descriptor for each that was looked up. So it remembers the identity of a directory that vanishes. If a request names its inode afterwards, a process must
hold it, and the same search finds its new path.

A directory in which the job has changed something is examined at each lookup instead, and searched for when it is missing or has another identity.

| Option | Result |
|---|---|
| Fail the job | Also fails a job whose finished results the user archives with `mv` |
| Read the new path, and write the old one | The old name still leads somewhere, and the output splits the directory |
| **Move the inode, its whiteouts and its inputs, as if the job had found it there** | Chosen. It fails by name only if the job has state under both names |

Publishing all its files again would bring back those that a consumer has deleted. Publishing none would lose those that a concurrent publication wrote to the old path. So the server records the newest publication after which it saw the directory
at its path, supersedes the files up to that one, and publishes the rest again.

Writing this showed a loss in the first version of superseding: a published file that the user moves away and back has a matching mark again, and the next transfer removed it as obsolete. The listing now names the superseded versions.

## NFS

`test/qemu/check-nfs` runs two jobs with a shared log and publication, and a resume, on Linux 6.1 with NFS 3 and 4.2. Each host and the user have their own mount, whose cache never expires.

| Run | Cause |
|---|---|
| After a resume, one hard link kept the old contents | Not NFS: the resume restored each name as its own file. Inputs now have their key |
| With NFS 4.2, a job missed another's line of the log, twice | I first blamed cached attributes, and made each lookup of a published file revalidate it, as an open would. The failure returned. Without delegations, three of three runs passed: the mounts of one kernel are one client, whose own writes recall nothing |

By reading, a copy took its size from before the open, which is what refreshes it, and a reused inode number passed for the old file. The size is now read after the open, and the file handle stands in for the birth time.
Delegations between separate machines, locks and `root_squash` have not been run.

## What Linux does not allow

| Case | Why |
|---|---|
| `..` and `.` need no search permission in a root | The kernel resolves both without a request, and `fuse_permission` checks nothing for a directory unless the mount has `default_permissions`. That option would add a request for the attributes of every component of every path, and a restore could not reopen a file whose mode has changed |
| `EROFS` after the host replaces a root | A mount belongs to the host's directory entry, and leaves with it. Nothing holds the guest between that and the next mount. A notification would shorten the gap, but NFS has none for another client's change |
| A host's named pipe can be read, and one that appears in a host tree can be written | Neither a mount flag nor a Landlock right tells a pipe from a regular file, and a rule for a root covers the mounts below it. An overlay has its own pipes, but caches the names that a job must see change. An ID-mapped mount refuses writes to unmapped files, but NFS has none. Notifying each `open` was not built: every import would pay for it |

## Which directories are shared

An inode number and a birth time are equal on two machines that were cloned from one image. A token would have to be written into every directory, also read-only ones. So a local file system counts only within
one boot of one machine, and a network file system by its type and inode number. A test in which the client had another machine ID than the hosts was accepted at the submission and then refused at each start;
the submission now compares what the start does.

## Mount points

The kernel detaches a mount whose directory entry the host removes. Every such event used to restart the job.

| Case | Now |
|---|---|
| A linked file | Its directory is the root, so the entry is the job directory's own |
| A run directory in a live base, such as `$HOME` | The same: the upload pins the way to it |
| Any other root that is renamed or removed | Nothing happens. The job sees what a process of the host would, and the capture finds its files by device |
| A live base that is replaced | It is mounted again |
| An uploaded root that is replaced | Still a restart, or a batch job that fails by name: the job may have read the next cycle's input as its own |

Serving the parent of every run directory through the job directory would remove the last row. It would also put each `../data` and `../env` behind FUSE, at the factor above. Not built.

## A log behind `tee`

`tee`'s file is in the uploaded run directory. Appending the job's lines to it, as for a redirection, would guess that the filter copies them. The client instead finds the files that the readers of its
output have open, and leaves those to the host. The first version searched its process group, which `timeout` leaves.

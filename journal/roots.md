# Links stay links, and writes go to roots

## Problem

The first three releases uploaded a link to something outside the input as a copy of its target. The job then had two names for what the host has once, or a directory
where the host has a link. Six open reproducers had that cause, one of them a loss. Each earlier fix added a rule to a script scanner, which guessed the links that a job would replace:
`ln -sfn` worked, and `command ln -sfn` read the old day. `cat forcing/../grid` was wrong without any replacement.

## Decision

What a link leads to is a further *root* of the job's tree, mounted at its true path. The guest's kernel resolves the links, so nothing is guessed.

### Where the roots are in the tree

| Option | Result |
|---|---|
| The tree mirrors `/`, and the working directory is a path in it | Cleanest for nested roots. Stored images have the working directory at the top, so the server, the restore, `gang put` and chains would need two layouts |
| A root index in each entry | Every map that is keyed by a path needs a pair, and two jobs number one root differently |
| **The working directory stays the top, and `/a/b` is at `.gang-roots/a/b`**, which listings omit | A stored image is a tree without that entry. Export, history and overlay work by path as before, and the union of two jobs' roots is the union of paths |

The job controls that tree, and the sandbox's init binds parts of it with the agent's rights. So it opens them with `RESOLVE_NO_SYMLINKS`.

### Write-back

The plan was one applier, lease and record for each root. One transfer for all is smaller, and keeps two properties that separate ones lose: a file that was renamed between roots is
durable before its old name goes, and hard links between roots stay. Its one lease suffices, because only a transfer to the job's own output directory writes the other roots.
`gang fetch JOB ./preview` must not change `/data` anyway.

The roots come from the job's record, never from the stream. Ordering all outputs by their roots was the first version. It would have written the 1,000 members of an ensemble one at a time
because they read the same forcing, and let one user's stalled file system hold up another's output. Roots now order only a chain.

### Chains

A successor uploads its predecessors' writable roots, because the overlay has only their changes. If it always did, a chain that is extended every day would collect every day's
directories. A fetched output is at its true paths, so its roots are left out.

A successor that links into its predecessor's output directory read the version from before that job. The overlay now also puts the changes there.

A member that the second release prepared kept no original of what it inherited. If it changed such a file, the successor silently got its own upload. The contents no longer exist in that
member, so they come from another dependency or an upload with the same digest, and otherwise the successor fails and names the file.

### `EXDEV`

Linux refuses `rename` and `link` between two mounts before it asks the file system. These calls worked while a linked directory was a copy.

| Option | Result |
|---|---|
| Leave it | `mv` copies, so an open file and its hard links come apart. `rename` in Fortran or Python fails |
| One mount at the common ancestor | Its other entries must be bound on top one by one, and new ones never appear |
| Repeat the call in the guest library | Misses static programs and batch jobs |
| **A seccomp notification, only for a job with two roots on one file system** | The agent resolves both directories with the guest's root and credentials, and renames in its own mount of the whole tree. Any other call continues in the kernel |

The first version resolved with `RESOLVE_IN_ROOT`, and repeated that 100 times. It gives `EAGAIN` at `..` if anything on the host was renamed during the walk, and a busy host exhausted the attempts. The thread
now changes its own root directory instead.

`/proc` shows `/` as the path of an open file that was renamed out of its mount. The capture took that for a host file and opened it, and the agent deadlocked on its own mount. The random test found
this in its first run. Such a file is now recognized by its device. A current directory that is renamed so stays attached to the old mount, which only a `chdir` in that process repairs.
Refusing the rename with `EBUSY` would break `cd run; mv ../run /archive`, which worked. So each VM looks for such processes after the rename, and a brief freeze injects the call, before the
renaming thread runs on. A batch job cannot be frozen, and open descriptors of the directory are not replaced.

### Without `RENAME_EXCHANGE`

On NFS the transfer checked a file and then renamed onto it, which destroyed a file that another program renamed there in between. Nothing shows that afterwards.

| Option | Result |
|---|---|
| Never replace, and write `NAME.job-output` | No loss, but no job on NFS could update its restart file, and the next cycle would start from the old one |
| **Move the old version away, examine it, and link the new one exclusively** | No loss. The name is missing between two calls; under `mpirun` the file is incomplete for the whole write |

A transfer that cannot create its lease cannot be fenced. There the first option applies, except for a succeeded job's own input and output, of which no newer transfer exists.

### Permissions

The job's user owns every inode. With roots, that let a job overwrite another user's file of mode 644 through a link, which an independent test (model-labelled) found. Taking the
owner's write bit away would make every `cp` of such a file read-only. The mode therefore has two bits above those that a guest sees. The second stands for what the submitter cannot read, such as
an archive's `lost+found`, which used to fail the submission.

### A root hides the host's version

Two more findings of that test had this cause. `--output-only archive` also emptied `archive/00/restart`, to which another link led, and a cycle started cold. What is linked or mounted there is now uploaded.
A dangling link to forcing that arrives later made its directory a copy. Whether such a link is for reading or for writing cannot be known, so `--mount` decides. Letting `--mount` win over
every link would have made a linked directory in a mounted archive read-only. Only a root whose base is the host's live tree can serve both uses.

### Groups

An inode has an optional group, so stored images mean the owner's. The sandbox maps every group of its host, because the kernel refuses `chgrp` to one that is not mapped. A mount must
never report a group that the agent's own user namespace lacks: the kernel would refuse every change of that file.

## Costs

Against the third release, alternately, on four CPUs of a machine with a load above 100. The times are therefore several times those of an idle one.

| Case | Before | After |
|---|---|---|
| `rename` within a directory, in a job with a linked directory | 367, 419, 555 µs | 516, 533, 990 µs |
| Between two directories of one root | 361, 389, 817 µs | 719, 772, 1,751 µs |
| Between two roots | 393, 389, 624 µs | 952, 859, 2,147 µs |
| `gang run -n 2 cat` with 500 links to files | 298, 299, 327 ms | 1,448, 1,360, 1,445 ms |

A job without a second root has no notification and no further mount. I took the last row for the eight lookups of each root's path. Keeping the parent open leaves one, and
gained nothing that this load let me see: 1,188 to 1,710 ms before that change. Under `strace`, the one remaining lookup takes 3.9 ms for each root; a profile then showed a larger, quadratic cost. Each component of each mount point was compared with all writable mounts, which only a mount point that must be replaced needs.
Without that, the CPU time of the two VMs fell from 570, 590 and 620 ms to 290, 350 and 360 ms, and the command from 730, 742 and 747 ms to 507, 580 and 600 ms. A move's preparation takes as much longer, and its blackout does not.

## Tests

`TestRandomLinkScriptsMatchAPlainDirectory` in `test/e2e` runs seeded scripts through a move, a restart, a cancellation with a resume, and a chain. `internal/storage/jobfs/roots_test.go` pauses a
transfer at each step. `copied_links_test.go` keeps the earlier behavior for stored jobs.

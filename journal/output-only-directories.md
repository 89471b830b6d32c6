# Output-only directories

## Problem

The third release uploaded a link to such a directory as an empty directory, and showed the host's contents at the true path. Now that links stay links, both names lead to one directory.

- Inside a live base such as `$HOME` it had the host's contents, so `rm -r results/*` at the start of a job deleted the archive, which that release had left alone.
- Elsewhere it was empty, so a restart file that only a script named was missing, and the model started cold.

## Options

Only the last was built.

| Option | Result |
|---|---|
| An empty directory in place of the link again | As released. But the job does not find at the true path what it wrote through the link: the cause of six bugs in [roots.md](roots.md) |
| Empty everywhere | Loses nothing, and keeps the cold start |
| An ordinary live base, whose removals are not written back | Loses nothing, but `ls`, `tar` and `rm -r` walk the archive, and the documented empty listing is gone |
| **A live base whose listing omits the host's entries, and an output that destroys no existing file** | Chosen |

The listing alone would not do: `rm -rf results/00` finds its files by name. So the transfer drops such removals and keeps a backup of what it replaces, as the third release did. That also covers
the files that are uploaded because a link or a `--mount` names them.

One difference from that release remains: `test -e` and `mkdir` find an existing name through the link, as under `mpirun`. Where the hosts do not share the directory, nobody but the client can read it, so it has only what is uploaded.

A successor does not list the base either, so it inherits its predecessors' files there even after they are written.

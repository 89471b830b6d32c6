# A mount takes precedence over a linked directory

## Problem

A root is an uploaded snapshot at its true path, so it hides the host's tree. Two reproducers showed wrong answers that the third release did not give. A file that arrived in a linked
directory was never seen, even under `--mount`. A cycle started cold, because `--output-only` emptied an archive that `--mount` showed. Both exited with 0.

## Options

| Option | Result |
|---|---|
| A root with a live base | Right in every case, and built later: [live-base.md](live-base.md). The rules here remain for roots that the hosts do not share |
| Refuse every link into a mount | Nothing is silent, but a read-only link to one day of a mounted archive is the common case. Two existing reproducers do that, and would be refused |
| Bind the mount over the root | A mount inside a root stays live, but the capture classifies files by the root that contains their path. Not tried |
| **The mount takes precedence, and only an explicit request overrides it** | Reads are right, and nothing is uploaded. A write through such a link fails with `EROFS` until `--write` names the directory |

[roots.md](roots.md) rejected the last option because of that `EROFS`. An error is better than a wrong answer, and the submission now warns of it. A mount *inside* a linked directory
does not say what the rest is for, so that submission fails and names both remedies.

An output-only directory in a mount is uploaded whole. That costs what `--output-only` was meant to save, and past the input's limits the submission fails. A path in it that an argument names is uploaded too.

A successor sees an unwritten output only through a root, because the overlay has the changes and the host does not. The dry run therefore returns the predecessors' output
directories, and a link into one, or to a directory above one, stays a root.

A linked file in a mounted directory also stays a root, because jobs append to such files (`leads/linked-settings-script-is-read-only`).

## What stays wrong

Without `--mount`, a linked directory is still a snapshot by its true path (`directory/unmounted-link-misses-arrival`). So are a linked file in a mounted directory, and an explicit root in a
mount. A path in an output-only root that only a script names, and no mount contains, is still missing.

## Design of the live base

1. A directory inode of a root has a flag `has_base` and its path at the submission, which a rename keeps. Directories that the job creates have none.
2. A lookup that misses in such a directory goes to the rank's own agent, which opens the host's entry with the owner's credentials and `RESOLVE_BENEATH`, and applies the hidden paths. Listings are merged.
   Such a miss is never cached, so these directories get no name delegation.
3. A removal or rename leaves a whiteout in the tree. Whiteouts are part of the checkpoint.
4. A base file is a host file for the capture, with the existing identity checks. Its first change copies it into the tree, and records its size, time and digest as the input version for the write-back.
5. A replay must not find the job's own later output in the base. Before a transfer or publication creates a name, the job's record stores that name; a restore adds whiteouts for those that its
   checkpoint lacks. Without this step, a resumed job would read its own future, which is why a plain fallback to the host is not enough.
6. An output-only root is then a root with an empty snapshot, and the rules above, with their warning and refusal, are deleted.

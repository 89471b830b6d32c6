# Keeping mappings mergeable

## Problem

`mremap` fails with `EFAULT` across two of the kernel's mappings. A rank that resized one mapping every millisecond failed by its second move, in 3 of 3 runs.
A pre-copy had listed the mappings of the running rank, and then registered the old extent with userfaultfd, which split the grown mapping.

The kernel's conditions for merging suggested three more causes. `testdata/resizing.c` covers them, with four kinds of backing and five kinds of split.

| Cause | Fix |
|---|---|
| A pre-copy registers an outdated extent | It registers in a freeze, from mappings read in that freeze. Only a round that finds a new mapping has this second freeze |
| A guard page is too small to be registered, and cannot merge with its registered neighbor once it is writable again | Adjacent anonymous mappings are registered together |
| A move extends a file mapping that has grown since the pre-copy, through a new open file description | A file mapping is kept only if all its parts are |
| A restore maps each part of a split mapping by itself, and loading gives each its own `anon_vma` | It maps the whole, stores to one page, discards that, and splits it with `mprotect`. A later load keeps a mapping whose protection has changed |

## Rejected

- **Repair the split after a live registration.** The guest can call `mremap` in between.
- **Notify every `mremap`, and unregister the range first.** That would also cover a new mapping beside a registered one, but `realloc` of a large block would
  cost a notification. It would not help either: once both have pages, each has its own `anon_vma`, and they never merge.
- **Create the `anon_vma` by a forced write from the agent.** For a file of the job directory, the agent would wait for its own FUSE server. A writable mapping
  counts toward the commit limit instead, so reservations above 1 MiB and unmodified parts of files are left out.

## A new mapping beside a registered one

Nothing can merge these, so the call is completed after its `EFAULT`. If the range consists of anonymous mappings with equal permissions, the last grows in place, or each moves
with its own `mremap`. No page is copied.

The guest library did that at first, which missed static programs and inline calls. Now the agent does, by injected calls. The library replaces glibc's `mremap` and marks the call, so a
successful one costs nothing more, also in `realloc`. It repeats a failed call without the mark. In a process that has used `MADV_FREE` it marks none, so the agent follows those pages.
Not tracking the memory of static programs would also have kept their mappings mergeable, but each of their checkpoints would copy everything.

# Copy-on-write pages and the state of mappings

## Problem

A rank with 300 MiB, a limit of 512 MiB and one idle forked child was killed by its first checkpoint. `process_vm_readv` pins the
pages that it reads, and the kernel gives a process its own copy of a shared anonymous page before it pins it. A restore had the
same effect, because it loaded every process separately. Python's `multiprocessing` and forked writers meet both.

## Reading

| Option | Verdict |
|---|---|
| Always `/proc/PID/mem`, which does not pin | It is slower, above all for huge pages ([memory-capture.md](memory-capture.md)), and every rank would pay |
| Trust the exclusive bit of `pagemap` alone | Older kernels derive the bit of a whole huge page from its first small page |
| **`/proc/PID/mem` for each 2 MiB chunk with a page that is not exclusive or is known to be shared** | Chosen |

Only processes with the same initial stack address descend from one `execve`. A frozen process without such a relative is read as
before, with no extra call, and that includes a model below a shell wrapper. A pre-copy checks every batch, since the process may fork
meanwhile. A fork between the check and the read can still unshare the batches in flight, which are 16 MiB at most.

## Storing

The store is not content-addressed, so equal pages of two processes would be stored twice. The first process that has a page saves it,
and the state lists the others as its borrowers. That is image format 3.

Equality is decided by page frame numbers. The first process is read before and after the second, because compaction can move a page
and reuse its frame. An unprivileged agent sees no frame numbers, and a swapped page has none, so those pages are compared by contents.
The tests also pass with frame numbers disabled. Shared pages never go through a migration's overlay, so the pre-copy carries them.

## Restoring

Only `fork` creates sharing of private pages.

| Option | Verdict |
|---|---|
| Map a memfd privately in every process | The memory becomes a file mapping: `MADV_DONTNEED` brings old data back, dirty tracking stops, and a page that all have rewritten is never freed. Not built |
| KSM | It is off on most hosts, and merges only after the peak. Not built |
| Load the parent, fork, and overwrite the differences | It misses siblings whose parent has rewritten or unmapped the pages. Not built |
| **The creator loads, before each fork, what that subtree shares with itself or with later subtrees** | Chosen |

The pages lie in template mappings, which cover the whole mappings of all their users. The kernel does not merge an inherited mapping
with a new one, and `mremap` fails across two. After the forks each process trims the templates, discards what it does not need and
loads the rest. So the plan affects only memory use, and no version of a page exists twice on the way.

Children are forked in the order of how much they share with their creator, and then by PID. That approximates the original order, in
which the creator held each version once.

A later load keeps the tree while it would copy at most 2 MiB of borrowed pages. Otherwise it forks the tree again and reloads
everything. A rank that forks a large process during the last round of a migration therefore has a longer blackout.

Two related leaks turned up. A restorer that was forked from a pre-copied parent kept the parent's old pages during the final load.
And memory that the rank freed with `MADV_DONTNEED` during a migration was filled with zeros at the destination. Both are freed now.

Templates first had to agree on `MAP_NORESERVE`. The cache of mapping flags may miss that flag in one process and not in another, so
it is now ignored.

Not kept: the sharing of a page that one process has moved with `mremap` since the fork. A checkpoint leaves it shared, and a restore
copies it.

## Results

A Python rank with a table of 300 MiB and four forked workers, under a limit of 512 MiB, had 316 MiB of anonymous PSS after each of
three checkpoints, two migrations and a restart. Its first checkpoint stored 326 MiB.

The pause of a rank without forks, in alternating runs on four CPUs of a machine with a load average of 55 to 130:

| Benchmark | Before | After |
|---|---|---|
| Snapshot of a small guest, ms, 10 runs | 1.16 to 3.69, median 1.84 | 1.69 to 3.48, median 2.14 |
| 1 GiB of small pages, all dirty, ms, 7 runs | 97 to 110, median 106 | 95 to 131, median 113 |
| The same in reverse order under more load, 5 runs | 229 to 380, median 240 | 204 to 357, median 264 |
| The same at 1% dirty, 3 runs | 3.9 to 5.6 | 4.7 to 5.2 |

The ranges overlap and the medians are 7 to 16% higher. The load allows no conclusion, and a quiet host is not measured. The only work
added for such a rank is the query of NUMA policies, which took 0.04 ms for 26 mappings.

## Other state of mappings

| State | Treatment |
|---|---|
| Guard regions | Found by the page scan, and installed after the load. A kernel that rejects the advice gets `PROT_NONE`. Linux 6.13 and 6.14 have guards and do not report them, so there the read of the page should fail the checkpoint (not tested) |
| `mlock` | Set after the load. `MLOCK_ONFAULT` was restored as a plain lock, which populated the mapping. A mapping with shared pages is locked on fault, because populating would copy them |
| `mlockall(MCL_FUTURE)` | Linux has no query. The work area is a new mapping, so its flags show it |
| `mbind`, names | Restored if the host has the nodes and the feature |
| `MAP_DROPPABLE` | Restored as `MADV_WIPEONFORK`, and never dropped |
| `MADV_FREE` | The contents stay, which the call allows. The pages are no longer reclaimable |
| `mseal` | `ENOSYS` |
| Advice flags, `MAP_GROWSDOWN` | Restored, as before |

## `proc_mem.force_override`

With `ptrace`, only the tracer's thread may access protected pages through `/proc/PID/mem`, and the copy workers are other threads. A
transfer that fails with `EIO` is now repeated on that thread. `never` would need `PTRACE_POKETEXT`, one call for 8 bytes, or mappings
that are writable during the load. The agent and `gang doctor` refuse it instead, after a real write to a traced process. Both modes
were tried under Debian 12's kernel in QEMU, the first with a forked rank that has inaccessible pages.

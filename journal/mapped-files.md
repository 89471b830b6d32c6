# Mappings of job files

A store to a mapping sends no FUSE request, and `munmap` sends one only after it has returned. Three bugs came from that.

## A read missed another rank's stores

With two large dirty mappings, 10 of 20 reads were stale. The writer's agent called `syncfs`. Recent kernels skip its waiting pass for FUSE, and the other pass gives up during congestion.

- A congestion threshold of 65,535 passes the reproducer, but that pass also skips pages under writeback.
- `sync_file_range` takes no inode lock, but before Linux 6.16 it returns once the pages are copied.
- `fdatasync` of that one file was chosen. The agent opens it by its reopen path, with a handle that does not count as an open file.

Cuts and moves inject `msync`, and were right. The flush after a rank's exit was not, on older kernels: it waited only for the writebacks that had been delivered. That is from
reading Linux 6.12, and was not run there.

## A read into a mapping lost its data

A direct read pins the pages of its buffer. A write to one of them, or any `mmap` of the file, drops it from the page cache, and the data goes to the detached page. The kernel does that
before the agent hears of it, so no lock helps. The agent now first stores the data through the caller's page tables, until it can read it back.

Doing that for each read of a VM with a writable mapping took 94 to 116 µs instead of 24 to 38, mostly to learn that the buffer is ordinary memory. That check reads `pagemap`, which can wait for a
`munmap` that waits for the handler, so it needs another goroutine. It is now skipped if no writeback has arrived since the thread's previous read: a pinned page is dirty, so it
cannot be dropped without one. Kernels before 6.16 copy a page before they send it, and always take the slow path.

## Another file system's transfer into a mapping lost its data

The same drop loses what `O_DIRECT` reads from a host file, and what `process_vm_writev` stores. A paused FUSE server reproduces both. The agent is not a party to those transfers.

| Option | Result |
|---|---|
| Do not drop the page | Linux drops it in each write and `mmap` through a handle with `FOPEN_DIRECT_IO`, before the agent hears of either. Handles without that flag keep a page locked during a write, so two ranks that write one page would deadlock in their invalidations. Not built |
| Detect the pin | Invalidation ignores pins. Only eviction tests them, and it skips a page under writeback, which is the one moment at which the agent can delay the drop. Not built |
| Delay each writeback while a thread is in a read | Misses AIO, and a running thread shows no call. A drop holds the page's lock, for which the ending read waits. Not built |
| **Remove the pin** | Chosen. A read through the page cache pins nothing, and AIO on it is synchronous |

So a VM with a shared mapping of a writable job file has no `O_DIRECT` on host files: the agent clears the flag before the first such `mmap`, and after each call that sets it. The earlier objection was that
this changes what a program reads from NFS. But live bases already ignore the flag, and other VMs keep it. A `process_vm_writev` into such a mapping is repeated while a writeback overlaps it, since a
pinned page is dirty and is written back before it is dropped. After 1,000 attempts the job fails by name.

Two transfers remain, which no system call's arguments reveal: a read from a host's FUSE file system that forces direct I/O, and a write to `/proc/PID/mem`. Linux shows neither that flag nor the pin.

## A closed mapping missed a store

| Option | Result |
|---|---|
| Keep each page in one VM at a time | Right for every program. But a load and a store cause the same request, so ranks that only read a table that is mapped for writing, as `numpy.memmap` does by default, would pass its pages around at each access. Not built |
| Notify every `munmap` | Exact, but slows `free`, and lets signals interrupt it. Not built |
| **Collect other ranks' stores at `RELEASE`, and fail the job if there are any** | Chosen |

`RELEASE` is late, so a store right after the `munmap` could count as a conflict. Three waits prevent that. A new writer first waits for the other mounts' checks. A `close` that
leaves no mapping skips the check. The library's `munmap` waits for it.

Nothing can wait after an exit, or after a static program's `munmap`, so these are checked beforehand: the library's destructor and `_exit` tell the agent, and seccomp notifies both calls
of a static program. If another rank has a writable mapping, the agent drops the file's pages, collects the stores, and tells the server that it caches nothing. A thread that loads again registers again,
so the early check hides no conflict. What remains is a false refusal, never a wrong value: a signal, `execve` or a position-independent static program ends a mapping whose descriptor is closed,
and a writer that had the file mapped all along stores within one round trip.

## Named pipes between VMs

They still fail by name, even if they are only held open. The kernel opens and uses a pipe without a request. inotify would show a write, but not a read that gets an end of file instead of `EAGAIN`, so
tolerating an idle pipe would hide a wrong answer. A relay between the kernels needs its own share of the cut, and was not built.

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

## A closed mapping missed a store

| Option | Result |
|---|---|
| Keep each page in one VM at a time | Right for every program. But a load and a store cause the same request, so ranks that only read a table that is mapped for writing, as `numpy.memmap` does by default, would pass its pages around at each access. Not built |
| Notify every `munmap` | Exact, but slows `free`, and lets signals interrupt it. Not built |
| **Collect other ranks' stores at `RELEASE`, and fail the job if there are any** | Chosen |

`RELEASE` is late, so a store right after the `munmap` could count as a conflict. Three waits prevent that. A new writer first waits for the other mounts' checks. A `close` that
leaves no mapping skips the check. The library's `munmap` waits for it. What remains is a false refusal, never a wrong value: a static or exiting reader, and a writer that had the file mapped all along.

## Named pipes between VMs

They still fail by name, even if they are only held open. The kernel opens and uses a pipe without a request. inotify would show a write, but not a read that gets an end of file instead of `EAGAIN`, so
tolerating an idle pipe would hide a wrong answer. A relay between the kernels needs its own share of the cut, and was not built.

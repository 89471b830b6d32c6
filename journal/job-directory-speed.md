# Job directory: speed

## Problem

A write of 100 bytes took 75 µs, 64 times as long as in the page cache, and writes of 1 MiB took 16 to 18 times as long. A profile of
the small writes showed idle CPUs: the time went into waking the agent, the sender, the server and the rank.

## Roofline

A C server that discards its writes, in µs for each write, on two KVM guests under different load (one run each):

| Server | 100 B | 1 MiB |
|---|---|---|
| On another CPU, sleeping | 86, 118 | 348, 1,133 |
| On another CPU, polling | 16, 25 | 186, 661 |
| On the writer's CPU | 10, 11 | 178, 255 |

## Options

[small-file-calls.md](small-file-calls.md) later built and measured the first four, and chose the third.

| Option | Assessment |
|---|---|
| The kernel's writeback cache under an exclusive lease | Not built. It is chosen for the whole mount, makes the kernel trust its own file sizes, and an open file cannot leave it when the lease is recalled |
| FUSE passthrough | Not built. It cannot be revoked either, and neither a recall nor a cut would know what was written |
| Buffering in the guest library | Not built. `stdio` calls `write` inside libc, and results would depend on the library |
| Serving on the rank's CPU, by affinity or with FUSE over io_uring | Not built. The table promises a factor of 2 over polling. But the agent's time would appear as run-queue delay of the rank, which is the straggler detector's evidence of a neighbor |
| Polling during a burst of small requests | Kept |
| One request for consecutive small writes | Kept. It needs no timer, because only a recall or a request can reveal the file |
| A pipe in place of TLS on the server's own host | Kept |
| One system call for each payload, not for each TLS record | Kept |

Each change removed by itself, two ranks on two hosts with one CPU for each agent, three alternating runs on a busy machine:

| Build | 20,000 writes of 100 B, ms | 64 writes of 1 MiB, ms (six) |
|---|---|---|
| All changes | 717-1,041 | 101-235 |
| Without polling | 1,486-1,588 | 181-475 |
| Without batches of writes | 1,535-1,615 | 80-427 |
| Without the pipe | 982-1,622 | 162-271 |
| Without batches of TLS records on the clients | 809-1,034 | 130-178 |

Polling and batching each gain nothing without the other. These runs do not separate the changes for large writes; together they
took 256 writes of 1 MiB from 1,107-1,248 ms to 460-688 ms.

## What failed

- The first polling loop was slower than sleeping (115 µs against 72). The descriptor was still in Go's poller, so each request woke that
  thread too. Clearing its event mask did not help, because FUSE wakes without a mask. The descriptor now sits in an epoll instance of its
  own, and leaves it during a burst.
- With 16 busy loops on 4 CPUs, each `sched_yield` cost a time slice. A model run took 7.5 s with polling and 4.9 s without. Polling now stops
  for 250 ms after a slow yield: 5.8 s (one run each).

## 256 writers

256 ranks that write 8 MiB each reached 250 MB/s on 8 CPUs. The guess was the server's lock. The profile showed 94% of `pwrite` in the
first touch of page-cache memory, which these machines return to their host when it is free. One job that wrote three times
reached 150, 830 and 740 MB/s. The server writes under one lock into one file, so one CPU's `pwrite` is its limit, besides the link.

## On the caller's CPU

After the guest cache was removed, a small call took 36 times as long as in the page cache. The figures below are from `bench/speed quiet files` with two ranks on two hosts, on four CPUs of a virtual machine whose
other CPUs were busy. Each change ran alone against its parent, alternately, three times.

The objection above was the straggler detector. It compares a CPU's busy time with that of the slot's cgroup, so the thread's CPU time is now added to the slot's. A wait behind it then counts as the rank's own work.

| Case, ms | Polling on the agent's CPU | On the caller's CPU | Page cache |
|---|---|---|---|
| 20,000 writes of 100 B | 1,435, 1,098, 968 | 399, 460, 444 | 23-29 |
| 10,000 updates of 4 KiB | 1,052, 1,016, 1,270 | 452, 541, 417 | 65-80 |
| 16,000 reads of 8 KiB | 886, 637, 643 | 396, 339, 273 | 32-42 |
| 5,000 times open, append, close | 1,481, 1,280, 1,244 | 410, 471, 421 | 20-25 |
| 256 writes of 1 MiB | 284, 247, 305 | 236, 175, 201 | 71-86 |
| 1,000 renames in a shared directory | 1,119, 921, 952 | 954, 1,060, 1,056 | 21-28 |

A rename is three round trips to the server, so it gains nothing. The output routine of MITgcm's gyre went from 7.1, 5.8 and 6.5 s to 2.7, 2.5 and 2.4 s, against 1.1 to 1.4 s under `mpirun`.

Polling stays for three cases:

- **A noisy CPU.** A preempted thread can hold a lock that other ranks need, or delay the agent's garbage collection.
- **A VM of several ranks.** It has one queue of requests, so one rank's CPU would serve the others.
- **A `cpu-partition`**, which excludes the agent. Dissolving it for each burst would end the isolation of any model that flushes a log in each step. So hosts with cgroup v2 and Linux 6.7 do not get this gain while the partition exists.

**The roofline is the request.** A write now takes 19 to 22 µs, and a minimal C server takes 10. In the profile, switching and waking threads is about 30% of the CPUs' time, and apart from system calls no function of the agent has 2%.
The volume's read, checksum and write of the page are under 4 µs, so a buffer for the last page was not built.

## Twice the page cache: missed

Only a call without a request can reach that, which means passthrough (Linux 6.9, root). Neither design is in the product.

| Design | Write of 100 B | Why not |
|---|---|---|
| A backing file on the host's disk | 1.7 µs | It cannot be revoked, except by stopping the VM and reopening every descriptor. The data also bypasses the agent, so the disk's reserve, the checksums, and the rule that a guest sees no `EIO` or `ENOSPC` would not hold |
| A backing file on a second FUSE mount with the writeback cache | 1.5-2.3 µs | See below |

The second keeps those promises, because the agent still gets every page, and it can be revoked without stopping anything. With `FUSE_HANDLE_KILLPRIV_V2`, Linux writes through the cache if the file has the set-user-ID bit,
which the server controls. A C prototype with two minimal servers and no leases confirmed that (three runs each):

| Call | µs | A minimal server with direct I/O, on another day |
|---|---|---|
| Read 4 KiB | 1.6-4.7 | 10 |
| Write 1 MiB | 715-1,057 | 430 |
| Open, append, close | 124-169 | 43 |
| Write 100 B after the revocation: three requests | 32-47 | 10 |

My first run showed one request after the revocation, and looked too good. The prototype's own write had cleared the bit, so the data had stayed in the cache.

It would speed up long series of small calls on one file, at most 12% of the gyre's time, and slow down reopened files, large writes and the first rank that opens a shared file. Three problems have no simple answer. A writer that has passed the
check of the bit can dirty a page after the flush, and the only barrier is the inode's lock, which `unlink` and `truncate` hold while they wait for that flush. Every mapping would be of the backing file, and need a second copy of the mapping protocol.
And a cut would have to write all dirty pages back in its pause.

Caching attributes in the kernel was not built either. It saves one request of the five or six for each opened file, by estimate 1.5% of the coupled model. But without cached names the kernel creates the inode anew after each lookup, and an
invalidation that arrives just before finds no inode, so exactness needs reference counts and a wait. Cached reads need the same, and would copy each first read twice.

## Creations in live directories

Every directory of an `sbatch` job is live, and had no delegation, because a file can arrive on the host at any time. But the client already checks on its own host that a missing name is still missing. So it now gets the job's
entries, checks each new name itself, and creates one-way. The server ends the delegation when it finds an arrival, also through another hard link. While a lookup in the directory is pending, the client asks the server, because
that lookup may find the same name.

| 1,000 creations, ms | Before | After |
|---|---|---|
| In a live directory | 964, 1,029, 895 | 312, 292, 309 |
| The same, in a job that publishes | 2,261, 1,837, 1,788 | 1,274, 703, 560 |

An uploaded directory takes about 200. A publishing job still waits for the server in each `close`, which orders the closes of different hosts.

With two roots on one file system, every rename was a notified call. The library now tries it natively, and asks the agent only after `EXDEV`: 1,000 renames took 881, 1,146 and 1,047 ms, against 1,052, 2,089 and 1,264.

## The end of a job

The end has two parts of about equal length: the last save on two hosts, and the transfer to the output directory.

**Saving between cuts.** A host now copies new output to both stores while the ranks run, and pins it with the latest cut. The next image inherits those blocks. I expected to select closed files, but netCDF files stay open for the whole run. The rule
is growth instead: half of the unsaved bytes must have made the volume larger, so a restart file that is rewritten or replaced does not fill the store. For the gyre with 220 MB of output, the time from the last write to the command's exit went from
1.52, 1.50 and 1.54 s to 0.60, 0.77 and 0.77 s. The save's CPU time and traffic now fall into the run.

**The transfer.** Each of about ten operations on a new file walked to its directory, and the writer waited for each batch of syncs. With the directory held open and the syncs in the background, fetching the coupled model's 4,573 files took
1.85, 1.60 and 1.76 s, against 2.07, 2.06 and 2.35. I had expected twice that gain. An earlier series was within the noise, and so are 1,500 files in the top directory and two files of 64 MiB. What remains is mostly the kernel's time: creating, writing and
syncing each file.

Sending files to the client before the job has ended was not built. It would put uncommitted data into the user's directory, and `--publish` does it for committed data. So an output-heavy model cannot reach 1.03 times `mpirun`, which leaves its output unsynced in the page cache.

With all these changes, the gyre's whole command took 14.6, 16.0 and 15.3 s, against 22.3, 20.2 and 21.7 before and 12.0, 10.3 and 14.3 under `mpirun`. ROMS and LAMMPS, on which nothing was tuned, were within the drift of `mpirun`
([the runs](../docs/performance.md#ocean-models)). No run lasted a minute, and none had an idle machine.

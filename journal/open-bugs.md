# Open bugs

The README's known issues give the trigger, effect and test of each expected failure. This file has what was tried, and the bugs without a test. No fix was tried for an expected failure that it omits.

## Tried

| Bugs | Cause, and what was tried |
|---|---|
| An uploaded root, or a run directory outside a live base, that the host replaces | Its mount point is the host's own directory entry, so the mount detaches. That is detected, and the job restarts: [roots](roots.md) |
| `pipe-keeps-rolled-back-number` | A pipe cannot be both prompt and exact. The exact default was built, and stalled programs that wait for a line: [the options](redirected-output.md#the-default-for-a-pipe) |
| `open-published-file-ignores-host-change` | The job's descriptors and locks belong to its copy: [the options](live-base.md#published-files) |
| `unmarked-empty-directory-stays-hidden` | Nothing tells it from one that the job's own transfer has created: [the options](live-base.md#a-directory-that-the-job-has-removed) |
| `outside-hard-link-stays-old`, `late-rename-splits-directory` | The first needs [a write outside the roots](live-base.md#hard-links). For the second, a search at the job's end would still miss a rename between that and the transfer. A warning names each |
| `host-named-pipe-is-readable` | [No mount flag or Landlock right tells a pipe from a file](live-base.md#what-linux-does-not-allow) |
| Background processes | Whether one will end is undecidable: [the options](background-processes.md) |
| [static-blocked-vfork-fails-job](blocked-vfork.md), `held-named-pipe-fails-job` | Each was a hang, and now fails by name. A named pipe that is only held open in two VMs fails too, although it used to work. inotify would show a write, but not a `read` that returns 0 because the writer is in another VM, so a success could hide a false end of file |
| A reset of a stream between ranks restarts the job | Linux discards its unsent bytes: [resumable connections](resumable-connections.md) |
| A host that falls silent between a move's commit and `Place` restarts the job | [The source outlives its assignment by 5 s](suspicion-and-eviction.md#still-a-rollback). `TestOutageInEachStepOfAnOperation` asserts the restart |

## Without a test

These are in addition to the README's list. Most are known only from reading the code.

| Area | Bug |
|---|---|
| Job directory | A call can wait for a server with a storage error until the job restarts |
| Named pipes | A restart within the 10 s of a pipe between VMs forgets the earlier opens. A pipe that appears later in a host tree is writable |
| Live bases | A job that has removed a file to which it had appended can see it again while a `gang fetch` writes it; a test would have to stop the client between two calls. After the host replaces a root, a write can get `EROFS` for 1 s, and `..` needs no search permission: [why](live-base.md#what-linux-does-not-allow) |
| Processes | Overlapping `PMIx_Fence_nb` calls that two ranks start in opposite orders hang. A background process that waits without end for a lock holds the job. A killed agent can stay in state `D` until another starts |
| Steps | A static `mpirun` is not replaced. A small step can overtake a waiting one without limit |
| Outages | A stream whose receive window was full can stay idle for as long as the outage lasted. Before Linux 6.15, an agent that stalls for 3 s in an outage can cost a restart. The standby fetches no job directory for a lost coordinator. An overloaded host can be evicted although it is healthy |
| Faulty hosts | A job whose coordinator's disk has recovered from a stall can still roll back, because its saves are refused until the quarantine ends. A job rolls back if its ranks are blocked in a write to a faulty disk, or its files there are unreadable or exceed `staging_memory`. A job that has written over an eighth of the disk's reserve can get `ENOSPC` while a save fills the disk. A link that is slow only for small messages or single hosts is not found |
| Saves | One full disk aborts a cut, and all hosts then send their second copies again. The first checkpoint of 256 large ranks came before they had filled their memory, and the pause of the next took 18 s: [measurements](full-size-job.md#what-stands-in-the-way). A redirected copy can be in its writer's rack |
| Stalls | Not reported: ranks with spinning threads, and a step in which a rank waits in `MPI_Finalize`. A commit within 0.4 s of a stall's start counts as before it |
| Reported goodput | In `dense`, it was 0.045 below the measured one in one of six runs under noise, and within 0.012 in the others |
| Moves | A loss below 20% causes no move during a save, which lasted 50 s in one run. Ranks whose first checkpoint needs no presave send all their memory in a direct move until the second. On slow links, a direct move is prepared and then aborted. [The measurements](goodput-under-noise.md) |
| Stragglers | None is found behind slow NFS. Jobs whose polling ranks share CPUs with the agents can be held with no fault |
| MPICH 5.0.2 | Receives from `MPI_ANY_SOURCE` hang over UCX's TCP transport, also under `mpirun`. Ranks use OFI by default |

## Seen once or twice, cause unknown

- On saturated links of 300 Mbit/s, a host crash during a restore left a job without a step for 75 s.
- A move of a rank of 8 GiB on a machine of 31 GiB made hosts unreachable, probably for lack of memory.
- With hundreds of network namespaces being created or a busy disk, commands took up to 35 s.
- Under heavy load, `TestCrashOnLimitedLinks`, `TestReconnectionDoesNotGrowBuffers`, the end-to-end noise test and the systemd test each failed once. The QEMU guest locks up in some boots, so its test retries.

## Never run

- Live bases on a network file system other than NFS, on NFS between separate machines, or under a `gang up` without root.
- The restore of AMX registers; a job script of more than 128 slots; the fix for a needless restart of 256 ranks during their first cut.
- In CI: LAMMPS, `-large-ranks`, ecFlow, TELEMAC, and job scripts of a user other than root.

The fault checker counts failed operations without judging them, exempts a checkpoint request across a restart, and accepts a restart up to 5 s after a fault. Its disk limit is a constant for 12 ranks.

## Limits, not bugs

Removing these would be a new feature: unencrypted backups, what a job with user ID 0 can read, no isolation between hosts, and no connections into a job.

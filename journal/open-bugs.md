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
| `reports/tested-makedirs-fails-array`, `reports/removed-directory-keeps-its-claim` | Regressions of [claims](claims.md), kept because each of several jobs used to win one `mkdir` silently. Both fail loudly |
| `reports/renamed-hard-link-is-separated` | The model test's operation `hard-link` shows it too: [handover](handover.md) |
| `reports/directory-flock-excludes-no-job` | Linux keeps a lock on a directory from FUSE |
| `reports/dashboard-holds-sqlite-database` | [The failure now names the database](bug-dashboard-holds-sqlite-database.md) |
| `workflows/library-thread-count-is-dropped` | A regression of [the fix for inherited thread counts](bug-nested-job-inherits-thread-count.md), kept because the inherited default is the usual case |

## State of the reproducers of 2566f39d

Independent tests (model-labelled) supplied 133 scripts for 2566f39d. One is the benchmark `scaled-night`, and the bug of each other is fixed or has an expected failure.
The original `full-disk-discards-all-copies` required an aborted cut as proof of its trigger, which the fix removes. The adopted one requires one redirection and no abort, and has the original's bound of 855 MiB again.
The original `locked-update-is-lost-silently` now times out, because it waits for one job's end while another holds the lock. [changed-tests](changed-tests.md) compares the adopted forms.

Further tests of 2566f39d and of the fixes reported 56 bugs, and later 26. Eight of the former and 16 of the latter were regressions of the fixes.
**Twelve of those came from claims**, in two tests of 20 to 30 minutes each, and included three deadlocks. The fixes of the second test's finds have had no tester. If a third finds as many, claims for locks should be removed again.

## What the fixes leave

None of these has a script.

| Area | Bug |
|---|---|
| Live bases | The model test of shared directories fails with its operation `hard-link`, which is off by default. It has no successors, claims or NFS: [handover](handover.md). Claims leave [several cases](claims.md#what-remains). By reading, a chain's third job sees an older result that the second has removed |
| Transfers | A crash inside one append ends as a conflict. A few windows of a writer's crash repeat a file or hide a conflict: [the list](interrupted-publications.md). A rename's source is not withheld in an uploaded root. An append record of 2566f39d can be truncated after a rename, until its next append. In a directory that others can write, a forged attribute can suppress a removal. A conflict that an attached client finds does not fail `afterok` |
| Chains | A successor that inherits, because no host or client wrote the output, has one predecessor's appends: [ended jobs](ended-jobs.md). After a restore, a pending delivery needs `gang wait` |
| Memory | Two ways of changing a page unseen remain: [the list](unseen-writes.md#what-remains). By reading, the collapse into huge pages ignores a program's own seccomp filter, and the cut after growth can fail a job with unsavable state that used to end before its second cut |
| Saves | A replica host that dies after confirming its copy still aborts a save of under 1 s. The output of a canceled job can still be lost to a full second host. A late redirection can lose, and starved CPUs cause needless ones. A job is held if one link cannot carry an image and its changes in an interval: [save-tail](save-tail.md#what-stands-in-the-way). Changes beyond the staging memory are written in the pause, and a cut during a move has no prestaging. Pauses of eight ranks on a host rose from 59-79 to 73-105 ms |
| Moves | A move onto a link of 8 Mbit/s during a save held its job for over 120 s. One that already follows a sweep is not cut short by `SIGTERM` to its agent. A batch job with 128 busy threads takes 35 to 40 s to move. State that cannot be saved still fails a job at a cut (K49) |
| Restores of the managers | After an undone restore, a job replays if every host with its newer record is down |
| Slurm | A replayed `scontrol requeue` or `scancel --signal` of an expired job fails by name. A kill of a script's process is not `OUT_OF_MEMORY` if a task of slot 0 was killed too. By reading, a batch job that crashes after a checkpoint shows the log of that checkpoint. No fix was compared with a real Slurm |
| Stragglers | A rank that is slowed from its start and also waits is found only if its host has a quiet core. Steps of 0.6 s are named after 3 to 4 s. A job that never runs undisturbed reports too high a goodput: 0.53 for 0.45 at full size. Of real models, only LAMMPS has run, for 21 minutes without noise |
| Disks | A job restarts if its files grow by over 512 MiB while a save has the reserve. A job without room waits without limit, and no user's storage is limited. The account omits future files and uploads: [disk account](disk-account.md) |
| Timers | A message that a stopping job sends commits its output: [two designs, neither built](one-clock-of-running-time.md). A silent link counts as running time until the failure timeout. A starved agent does not hold a program that blocks all signals. A pipe from `gang run --once` can lose or repeat interleaved lines. A task that starts during a signal's delivery misses it |
| Speed | Steps of a memory-bound model after a cut were up to 19% slower, which is [still unexplained](steps-around-saves.md), and not measured again on an idle machine. A save takes 3.5 to 4.5 CPU s for each GiB, against a target of 2.7. A `mkdir` in a published directory takes 2 ms instead of 0.5. `scancel` keeps its order only between jobs 128 apart |
| `scaled-night` | On overloaded CPUs, one more run restarted without a fault. After the failure of a rack, three replica disks were full in one save. No cause is known. On stores with 600 MB free, a job directory was not repaired within 15 s, with no reason shown |
| Tests | [Some became looser](changed-tests.md), of which only that of replacement hosts is restored. The campaign's time windows, most fixed sleeps and the simulation's broken builds still depend on chance. `memory/collapse-discards-precopy` failed once in about 55 runs on a loaded machine: a move and a cut stalled together for 47 s, for an unknown reason. A disk stall of minutes failed about 50 tests of one run. Of the 30 scripts for an idle machine, `zones/several-batch-jobs-get-no-remedy` failed in its set-up, with another placement, while a build loaded its CPUs. `noise/rank-follows-its-batch-neighbor` once took over 90 s. The campaign's observers can stall under load, which gave seed 4102 three violations |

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
| Saves | [The full-size run](full-size-job.md#what-stands-in-the-way-now) missed several targets. A redirected copy can be in its writer's rack |
| Stalls | Not reported: ranks with spinning threads, and a step in which a rank waits in `MPI_Finalize`. A commit within 0.4 s of a stall's start counts as before it |
| Reported goodput | In `dense`, it was 0.045 below the measured one in one of six runs under noise, and within 0.012 in the others |
| Moves | Ranks whose first checkpoint needs no presave send all their memory in a direct move until the second. A direct move that starts before a link was probed can be aborted: [cheaper-moves](cheaper-moves.md) |
| Stragglers | None is found behind slow NFS. Jobs whose polling ranks share CPUs with the agents can be held with no fault |
| MPICH 5.0.2 | Receives from `MPI_ANY_SOURCE` hang over UCX's TCP transport, also under `mpirun`. Ranks use OFI by default |

## Seen once or twice, cause unknown

- On saturated links of 300 Mbit/s, a host crash during a restore left a job without a step for 75 s.
- A move of a rank of 8 GiB on a machine of 31 GiB made hosts unreachable, probably for lack of memory.
- With hundreds of network namespaces being created or a busy disk, commands took up to 35 s.
- Under heavy load, `TestCrashOnLimitedLinks`, `TestReconnectionDoesNotGrowBuffers`, the end-to-end noise test and the systemd test each failed once. The QEMU guest locks up in some boots.

## Never run

- Live bases on a network file system other than NFS, on NFS between separate machines, or under a `gang up` without root.
- The restore of AMX registers; a job script of more than 128 slots; the fix for a needless restart of 256 ranks during their first cut.
- In CI: LAMMPS, `-large-ranks`, ecFlow, TELEMAC, and job scripts of a user other than root.

The fault checker counts failed operations without judging them, exempts a checkpoint request across a restart, and accepts a restart up to 5 s after a fault. Its disk limit is a constant for 12 ranks.

## Limits, not bugs

Removing these would be a new feature: unencrypted backups, what a job with user ID 0 can read, no isolation between hosts, and no connections into a job.

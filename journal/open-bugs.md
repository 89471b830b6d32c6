# Open bugs

The README's known issues give the trigger, effect and test of each expected failure. This file has what was tried, and the bugs without a test. [known-bug-verdicts](known-bug-verdicts.md) has the state of each bug that was known at 2566f39d.

## Tried

| Bugs | Cause, and what was tried |
|---|---|
| An uploaded root, or a run directory outside a live base, that the host replaces | Its mount point is the host's own directory entry, so the mount detaches. That is detected, and the job restarts: [roots](roots.md) |
| `pipe-keeps-rolled-back-number` | A pipe cannot be both prompt and exact. The exact default was built, and stalled programs that wait for a line: [the options](redirected-output.md#the-default-for-a-pipe) |
| `script-pipe-loses-and-repeats-lines` | Matching lines by their content was [built and undone](bug-script-pipe-loses-and-repeats-lines.md): it dropped new lines, reordered others, and failed on lines with times |
| `used-unmarked-directory-stays-hidden` | Nothing tells it from one that the job's own transfer has created: [the options](live-base.md#a-directory-that-the-job-has-removed) |
| `outside-hard-link-stays-old`, `late-rename-splits-directory` | The first needs [a write outside the roots](live-base.md#hard-links). For the second, a search at the job's end would still miss a rename between that and the transfer. A warning names each |
| `host-named-pipe-is-readable` | [No mount flag or Landlock right tells a pipe from a file](live-base.md#what-linux-does-not-allow) |
| Background processes, `idle-server-is-killed-early` | Whether one will end is undecidable. Waiting for all ranks was examined and not built, because a VM without its main process cannot be frozen: [the options](background-processes.md) |
| `killed-task-fails-job`, `last-message-prevents-repeated-stop` | Examined on paper only: [the first](bug-killed-task-fails-job.md), [the second](one-clock-of-running-time.md#messages-of-a-job-that-is-stopping) |
| `second-host-without-space-loses-output` | The files now need only one copy, but the names and the log still need two: [why](bug-one-copy-output-blocks-resume.md) |
| A batch job loses all its work with its host | Periodic checkpoints were [built and undone](batch-checkpoints.md) |
| [static-blocked-vfork-fails-job](blocked-vfork.md), `held-named-pipe-fails-job` | Each was a hang, and now fails by name. A named pipe that is only held open in two VMs fails too, although it used to work. inotify would show a write, but not a `read` that returns 0 because the writer is in another VM, so a success could hide a false end of file |
| A reset of a stream between ranks restarts the job | Linux discards its unsent bytes: [resumable connections](resumable-connections.md) |
| A source that keeps no rank and falls silent between a move's commit and `Place` restarts the job | [Peers and the coordinator are waited for](bug-outage-in-switchover-restarts-job.md). `TestOutageOfASwitchoversCoordinatorOrSource` asserts the restart |
| `reports/tested-makedirs-fails-array`, `reports/removed-directory-keeps-its-claim` | Regressions of [claims](claims.md), kept because each of several jobs used to win one `mkdir` silently. Both fail loudly. A fix of the second was built in 7f47fede, and broke lock directories as barriers |
| `reports/unwritten-descriptor-misses-handover` | [It ends as a conflict](bug-unwritten-descriptor-misses-handover.md) |
| `reports/directory-flock-excludes-no-job` | Linux keeps a lock on a directory from FUSE |
| `reports/dashboard-holds-sqlite-database` | [The failure now names the database](bug-dashboard-holds-sqlite-database.md) |
| Older bugs of shared directories and of `$HOME` | [Six attempts, none kept](open-bugs-of-shared-directories.md) |
| `workflows/copied-thread-count-is-dropped` | What [the fix for `setenv`](bug-library-thread-count-is-dropped.md) leaves |

## State of the reproducers of 2566f39d

Independent tests (model-labelled) supplied 133 scripts for 2566f39d. One is the benchmark `scaled-night`, and the bug of each other is fixed or has an expected failure.
The original `full-disk-discards-all-copies` required an aborted cut as proof of its trigger, which the fix removes. The adopted one requires one redirection and no abort, and has the original's bound of 855 MiB again.
The original `locked-update-is-lost-silently` now times out, because it waits for one job's end while another holds the lock. [changed-tests](changed-tests.md) compares the adopted forms.

Further tests of 2566f39d and of the fixes reported 56, 26, 49 and then 40 bugs, of which 8, 16, 16 and 14 were regressions of fixes. **The finds have not ended**, and about half of them are in shared directories.
Of the last 40, 22 are fixed, one of those by undoing a fix. Four have one cause, and [now end as conflicts](bug-replaced-empty-queue-repeats-item.md). The other 14 are expected failures, each with a `bug-*.md`; most were examined on paper only, or not tried.
One is a regression that stays: `signal-after-blocked-call-is-replayed-late`, which 2566f39d has too. Three more bugs came from the fault campaign and a lead, and are fixed.
[The closing check](closing-check.md) **found one of the 14**, `leaderless-lock-repeats-id`.

The contradictions between documents about a fault's effect on results, the cost of a failure, the causes of restarts, and the atomicity and order of publications were resolved by stating the exceptions. The product is unchanged there, so those exceptions remain open bugs.
Two promises are still broken: some moves cost more than they gain, and a starved agent does not hold every program. Three adopted scripts of `reports` pass with a note if they lose their race, and only Go tests then cover their bugs.

No tester has aimed at the last change of locks (e4c09c69), or run the last fixes of `gang restore --finish`, of the choice of racks and disks, or of AIO contexts. The dashboard's contents, `gang drain --at` and `--rack` have had no independent test.
`test/qemu/check-nfs` passed once for NFS 3 and 4.2 at f3c16c23, and later fixes have not run there. In a test of locks on NFS, one job exceeded a wait of 300 s on overloaded CPUs, so **a hang is not excluded**.

## On an idle machine, at 833bab35

| Check | Result |
|---|---|
| The scripts of `noise`, three times | 11 passed each time. **`rank-follows-its-batch-neighbor` failed twice**, waiting for the batch job's move, and its one pass took 121 s. The other 19 scripts for an idle machine passed once. [The move has since become faster](bug-rank-follows-its-batch-neighbor.md#the-slow-move) |
| LAMMPS with noise on one rank | 48 of 48 episodes were named, after 0.5 s at the median, and re-pinned |
| LAMMPS without noise, 12 runs of 320 s | No remedy, but 13 detections, and a reported goodput of 0.90 to 0.999 |
| `scaled-night` with a presave, a rack's failure, and two jobs | The right output, no aborted cut, and no restart without a fault |
| `scaled-night` with `SHAPE=wide RANK_MIB=128` | The right output, but **29 aborted cuts and a second restart** after one host failure. One host could not write its image. [A probable cause is fixed](bug-restart-selects-disk-without-room-for-changes.md), and that run was not repeated |

## What the fixes leave

None of these has a script.

| Area | Bug |
|---|---|
| Live bases | The model test of shared directories passes 1,000 seeds, but has no successors or NFS: [handover](handover.md). Claims leave [several cases](claims.md#what-remains). `test -d X && continue; mkdir X` has several silent winners if the jobs put different or large files there. An SQLite connection that has had no transaction can get `EIO` (1 of 3,600 under load, and in 3 of 63 arrays whose tasks each create six databases). A rolled-back claim that the replay never repeats lasts 5 minutes. A renamed hard link can have a wrong link count inside the job. **Of random sequences with hard links, 1 to 5% still differ from Linux**, some with stale contents |
| Transfers | A crash inside one append ends as a conflict. Four windows of a writer's crash repeat a file: [the list](interrupted-publications.md#what-can-still-repeat). A rename's source is not withheld in an uploaded root. In a directory that others can write, a forged attribute can suppress a removal, with a warning |
| Chains | A successor sees a predecessor's tail once if another program has appended equal lines. A chain needs its first directory if no root contains both directories. After a restore, a pending delivery needs `gang wait` |
| Memory | A write by a process outside the job goes unseen: [the list](unseen-writes.md#what-remains). Replacing a socket or directory that a process with its own seccomp filter holds still injects a call |
| Saves | A late redirection can lose, and starved CPUs cause needless ones. A job is held if one link cannot carry an image and its changes in an interval: [save-tail](save-tail.md#what-stands-in-the-way). Changes beyond the staging memory are written in the pause, and a cut during a move has no prestaging. Pauses of eight ranks on a host rose from 59-79 to 73-105 ms |
| Moves | A move onto a link of 8 Mbit/s during a save holds a job that has only two hosts. One that already follows a sweep is not cut short by `SIGTERM` to its agent. A throttled batch job with 128 busy threads takes 9 to 33 s to move. Queued moves of a job have no order, so one can starve. Moves that make room for a recovery repeat while a rank has unsavable state |
| Restores of the managers | After an undone restore, a job replays if the leader changes while the hosts with its newer record are down. Seen once each: with 9,000 jobs, `gang jobs` showed old states 20 s after a restore; and a leader restarted a job while it refused commands for too few hosts. With an external etcd, `gang backup` failed through a follower. By reading: a record that was last saved over 7 days ago is ignored if its hosts return after `gang restore --finish`; and with an external etcd, clock skew can make a restored manager exit |
| Slurm | A kill of a script's process is not `OUT_OF_MEMORY` if a task of slot 0 was killed too. By reading, a batch job that crashes after a checkpoint shows the log of that checkpoint. [The comparison with Slurm](bug-slurm-comparison.md) omitted piped input, `srun` outside a job, `--signal`, timeouts and memory kills. An agent needs 4 KiB for each file of a job |
| Stragglers | A rank that is slowed from its start and also waits is found only if its host has a quiet core. Steps of 0.6 s are named after 3 to 4 s. A job that never runs undisturbed reports too high a goodput: 0.53 for 0.45 at full size. Of real models, only LAMMPS has run, for 21 minutes without noise |
| Disks | A job's log, and writes through the coordinator, do not wait for a save that has the reserve. A job without room waits without limit, and no user's storage is limited. Plans, repairs and moves trust a low measurement of a rank's changes. The account omits future files and uploads: [disk account](disk-account.md). After the loss of an output with one copy, `gang wait` gives no file, although `gang resume` works. The checkers do not model such outputs |
| Timers | A silent link counts as running time for about 2.5 s. A starved agent does not hold a program that blocks all signals. A task whose start is in flight misses a signal. A change of the leader within a warning's lead time can extend the limit by as much. A signal for ranks that run while no host reaches theirs is replayed early. A job that `gang signal STOP` has stopped gets `SIGTERM` without `SIGCONT` at its time limit (seen once). A stalled disk counts toward the time limit and a warning's lead time. By reading, a job that is canceled while a handover restores it gets no `SIGTERM` |
| Agents | A clone at its original's address evicts a paused original. Agents that return at new addresses wait for the eviction timeout. A client can meet a foreign manager during an election. With 9,000 queued jobs, a drain copies about 2 inputs a second |
| Speed | Steps of a memory-bound model after a cut were up to 19% slower, which is [still unexplained](steps-around-saves.md), and not measured again on an idle machine. A save takes 3.5 to 4.5 CPU s for each GiB, against a target of 2.7. A `mkdir` in a published directory takes 2 ms instead of 0.5. `scancel` keeps its order only between jobs 128 apart. Writes of 64 KiB to the job directory take 46% longer than in 54c180b9, and those of 1 MiB 20 to 25%, probably for [the switch to another goroutine](faulty-disks.md#costs) |
| `scaled-night` | On overloaded CPUs, one more run restarted without a fault. After the failure of a rack, three replica disks were full in one save. No cause is known. On stores with 600 MB free, a job directory was not repaired within 15 s, with no reason shown |
| Tests | [Some became looser](changed-tests.md), of which only that of replacement hosts is restored. The audit's round `maintenance` can fail falsely, because its count of free slots omits the jobs that requeue themselves. CI does not run three expected failures that race or have had few runs. The campaign's time windows, most fixed sleeps and the simulation's broken builds still depend on chance. `memory/collapse-discards-precopy` failed once in about 55 runs on a loaded machine: a move and a cut stalled together for 47 s, for an unknown reason. A disk stall of minutes failed about 50 tests of one run, and about 20 of another, both beside other work. Of the 30 scripts for an idle machine, `zones/several-batch-jobs-get-no-remedy` failed in its set-up, with another placement, while a build loaded its CPUs. `noise/rank-follows-its-batch-neighbor` once took over 90 s. The audit's round `scripts` once made no step for 90 s in successive moves, on overloaded CPUs |

## Without a test

These are in addition to the README's list. Most are known only from reading the code.

| Area | Bug |
|---|---|
| Job directory | A call can wait for a server with a storage error until the job restarts |
| Named pipes | A pipe that appears later in a host tree is writable |
| Live bases | After the host replaces a root, a write can get `EROFS` for 1 s, and `..` needs no search permission: [why](live-base.md#what-linux-does-not-allow) |
| Processes | A background process that waits without end for a lock holds the job |
| Steps | A static `mpirun` is not replaced |
| Outages | Without raw sockets, a closed or full stream can stay idle for as long as the outage lasted. The standby fetches no job directory for a lost coordinator. An overloaded host can be evicted although it is healthy |
| Faulty hosts | A job rolls back if a faulty disk cannot return its unsaved files or log, or they exceed the memory for them: [the rest](faulty-disks.md#what-remains). A link that is slow only for small messages or single hosts is not found |
| Saves | [The full-size run](full-size-job.md#what-stands-in-the-way-now) missed several targets |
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

The fault checker lets any fault excuse a refused move, exempts a checkpoint request across a restart, and accepts a restart up to 5 s after a fault. Its disk limit is a constant for 12 ranks.

## Limits, not bugs

Removing these would be a new feature: unencrypted backups, what a job with user ID 0 can read, no isolation between hosts, and no connections into a job.

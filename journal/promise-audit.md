# Auditing the promises after the redesign

Saves beside migrations, paced transfers, volumes, the guest's file cache, rollback from memory, shared VMs, preemption, chains and delivery arrived
within hours of each other. Each had its own tests. This audit was made independently of that code, and ran them together under faults.

## Method

All runs used separate virtual machines of 8 cores with Linux 7.3.

| Check | What it is |
|---|---|
| Campaign | `TestCampaign`, three clusters on each machine, with limited links, file-heavy jobs and a job of two ranks in each VM |
| Recorder | One cluster on six machines: three managers and five hosts. A seeded schedule crashed agents and managers, froze hosts, and cut hosts or pairs off, about every 9 s. A silent crash is a kill behind a partition |
| Users | The same cluster and faults with 25 slots, and seven concurrent scripts that use only the `gang` command. They also request a move or a checkpoint about every 2 s. Every output file is compared with `mpirun`'s |
| Delivery | A local cluster. One, two or all four agents are killed while a host writes 120 files of a detached job, and no client fetches them |

The users ran two ocean models, and a program written for the audit. Its ranks share a seeded model of the job directory. One rank writes, appends, truncates,
creates, renames or locks, and another verifies by reading, `stat` or listing. It mixes cached calls with `writev`, raw system calls, duplicates, threads, killed
children, `sendfile` and mappings, and changes its memory by `madvise`, `mremap` and reads into it. The scripts were not kept.

## Promises

The users' figures are from commit 05439bd: 55 runs under 24 faults, with 127 moves, 67 restarts or resumptions, and 4,949 files compared.

| Promise | Check | Result |
|---|---|---|
| P1: two copies at the commit; a restart uses the newest checkpoint | Campaign, recorder | Held. Two statuses could not show it; see below |
| P2: at most one interval is lost | Campaign, recorder | Held |
| P3: each message once, in order | Campaign, recorder: the program verifies every word | Held |
| P4: no overcommitment | Campaign, recorder: VMs counted every 10 ms | Held |
| Files and standard output equal an undisturbed run's | All | Held |
| Real models give `mpirun`'s results, with and without `-ppn 2` | Users: 7 runs of MITgcm's gyre with 65 files, and 4 of ROMS's upwelling with 7 | Held. The comparison omits timings, dates, the host name and the numbers of the directories for which gyre's ranks race |
| A completed file call is visible to every rank | Users: 21 runs of the program | **Broken** for `sendfile`, `splice` and `RWF_APPEND`, and fixed |
| Faults stay local; losing the leader restarts nothing | Campaign, recorder | **Broken** once under a double fault, and fixed |
| The end of a job discards no saved work | Users: 12 runs resumed after a time limit, a cancellation, a forced one or a suspension | Held |
| Each signal arrives exactly once | Users: 42 signals, counted by each rank | Held |
| Preempted jobs resume, with the right result | Users: 7 urgent jobs of 12 ranks among the others | Held. The work that a preemption loses was not measured |
| A chain sees its predecessors' output, and resumes after a batch job's host fails | Users: 16 chains of a batch job, an ensemble and a batch job | Held |
| `gang put` survives a rollback | Users: 1 run, and 2 on 74358b7 | Held |
| A host delivers the output although hosts fail | Delivery: 20 runs on 74358b7, and 20 on 41d4829 | Held |
| Disk use is bounded, and a full disk loses nothing | Campaign | Held |
| A manager with an empty or old disk catches up; all jobs resume after a power loss | Campaign | Held |
| Recovery takes seconds | Campaign, recorder | At most 3.7 s in the recorder on idle links. **Missed** on full ones; see below |

These promises were not audited here, and rest on their own tests: isolation between users, zones and remedies, preserved process state, upgrades and
backups, certificates, retention, clock jumps, and every speed target. Ranks had at most tens of MiB, so no save lasted minutes.

## Runs

| Commit | Check | Faults | Jobs | Rollbacks | Most intervals lost | Violations |
|---|---|---|---|---|---|---|
| 74358b7 | Campaign, seeds from 51000 | 936 | 773 | 1,006 | 0.90 | A restart without a cause, at seed 51103 |
| cd1d7c3 | Recorder, idle links | 22 | 66 | 18 | 0.85 | 0 |
| 41d4829 | Campaign, seeds from 52400 | 468 | 314 | 531 | 0.90 | One holder in a first status, at seeds 52401 and 52405 |
| 9b40524 | Campaign of corruption, wipes, pauses and double crashes, seeds from 53400 | 234 | 165 | 275 | 0.87 | 0 |
| 9b40524 | Campaign, seeds from 54000 | 864 | 576 | 927 | 0.90 | 0 |
| 9b40524 | Recorder, links of 300 Mbit/s that other streams fill | 21 | 8 | 8 | 0.82 | 0 |

The first two runs of the users, on 74358b7 and 41d4829, had failures. Three came from a script that mistook a preemption for an end, three from the host name in gyre's
log, and four from `sendfile`. The models were shortened to 100 and 120 steps after the first, in which neither had finished.

## Findings

**`sendfile` returned 0 in the middle of a file.** The kernel limits `sendfile` and `splice` to the size that it knows, and places an `RWF_APPEND` there. It learns
neither of a cached write nor of another rank's. With one rank extending a file, 60 of 60 copies by another were short, and 30 of 30 appends overwrote data.
The guest library now refreshes the size first (05439bd).

The first fix, one `fstat` as for `copy_file_range`, failed its new test at once when a writer ran beside the reader. The likely cause is that the kernel returns, but does
not store, attributes that an invalidation has overtaken. The library now repeats the request until the stored size has caught up, which also covers `mmap` and `copy_file_range`.

A probe of ten calls that depend on the size found two more, which are now stated limits: `FIONREAD`, and the offset after an append to a file that another
rank has extended. A round trip before every append would end the other rank's lease each time. Static programs bypass the library, and keep the old behavior.

**A job restarted for the crash of a mere holder.** Its host had crashed, and it ran again elsewhere while its volumes were still being fetched. Then the other holder
crashed, and a read failed at once because both refused connections. Both were back 2 s later.

| Option | Result |
|---|---|
| Let the checker accept it | Rejected. The job had no fault on its hosts, and is promised to wait for a holder |
| Fetch all volumes before the ranks start | Not built. Every restart would grow with the job's output |
| Wait without a limit | Not built. Only a restart learns of a copy that a repair has made elsewhere |
| Wait 30 s, as for a silent holder (c147464) | Chosen. The read holds none of the store's slots between its attempts |

**A checkpoint was first seen with one holder.** Both times a store had been corrupted. The leader accepted the commit with two holders, a report of damage followed,
and one status carried both changes. No commit had one copy, but a client could not tell. Accepting any missing holder during a corruption would have hidden
such a commit. Instead a status now names the holders that an image has lost since its commit (9b40524). The check still requires two hosts, and a fault that destroyed the copy
of each lost one. Three new histories must fail. That change was reviewed independently, and found as strict.

Left as it is: at seed 52401 the report was probably out of date, since it had waited for a paused leader while the save healed that copy. That costs one needless repair.

**Open: recovery on full links.** Beside the unpaced streams a save of 2 MiB took about 2 s, so jobs with intervals of 1 to 3 s were held at most cuts. One job made no step for 75 s, under
nine faults. One of its restores had not finished after 30 s. A host had crashed silently during it, but the last 18 s had only a pause of 0.8 s and a paused manager. The cause was not found.
The candidates are the 30 s for which a read waits for a silent source, and the new wait above. The next restart took 1.6 s, and the result was right.

## Review of changed checks

| Change | Verdict |
|---|---|
| d69818a: holders at all times, and lost work in running time | Stricter. Every former condition remains, and the nominal bound is equivalent. A wipe now exempts the holder that it hit, where later statuses were not checked at all |
| eb23f5f: the typed cause `image_lost` replaces a text | As strict |
| b4c6755: the observer counts the ranks of a shared VM | As strict. A VM of K ranks counts for K slots, and any other child of its init counts too |
| a197201: the scenario of an aborted save keeps job directories off the full disk | Only the set-up changed. Its broken build must break the same promise |
| Simulation: a final job may be queued again, and a time limit is a valid end | As strict. Only a job that its user resumes, never one that succeeded, and it must keep its newest cut. `scenarios_test.go` has not changed since the first release, but for imports |
| 9656935: the simulated client renews its upload's lease | As strict. The real client does so, and no check changed. The simulation does not reach a lease that expires under a waiting client |
| Simulation: the build without the operation fence may be caught by the overlap check | The checks of the product only grew. This build no longer has to get as far as a wrong result |
| 247851e: `TestLargeOpenFile...` | Stricter. A newer file is accepted only with the same digest, an older one with other contents is now refused, and five cases must fail instead of one |
| Zones: the two tests of the throttle's ramp were removed with the ramp | As strict. Their successors require the limit, its end and an empty zone as before, and add the rates and an unaffected neighbor |
| ec0138e: three early moves instead of one | Intended. The test still requires one move to wait, and the next not to |
| 50b157c: QEMU's guests hold a socket with timestamps | Only the set-up changed |

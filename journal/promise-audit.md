# The independent check of each promise

The check was written and run independently of the product's code (model-labelled). It records what clients send and get, and what `/proc`, the disks and a server outside
the cluster see, while nodes fail. It then judges that record. [fault-testing.md](fault-testing.md) explains the recorder.

```sh
sudo make audit                                                         # all rounds, with a new seed
sudo make audit AUDIT_FLAGS="-run 'Audit/wide' -seed 60090 -audit 4m"   # one round
```

## Rounds

Each round has three managers and its own hosts, with a network namespace, a cgroup and an ext4 file system for each node. Random moves and checkpoints run throughout.

| Round | Load | Faults |
|---|---|---|
| Changing memory | Ranks of 1,280 and 512 MiB, 90% rewritten every 2 s. Each page is verified before each rewrite. Half of the hosts need a presave, and half can prestage | A crash, power loss, pause, partition, full disk or hung disk of the source, destination, holder or coordinator, at a random time within a presave or prestaging, freeze, save, pre-copy round, switchover or rollback. Stopping agents and suspensions |
| Stable memory | The same with 2,048 and 819 MiB, 25% rewritten | The same |
| Wide | 102 ranks on 17 of 20 hosts | The campaign's 27 kinds |
| Scripts | Job scripts with `mpirun` and `srun` steps: under `sbatch`, with `--publish`, attached, and as a batch job. A server reads each product that a message announces. Another script requeues itself and submits jobs | The 27 kinds, suspensions, and cancellations with a resume |
| Scripts with outages | The same, with an eviction timeout of 8 s | Silent hosts and links, which return before or after the wait |
| Batch | Three jobs of `gang batch --requeue`, beside an MPI job | The 27 kinds |
| Maintenance | MPI, `sbatch` and batch jobs on three racks, two of them with a constraint | Rack drains with an eviction, after which the rack's disks are erased; stopping agents; preemptions; suspensions; cancellations. Each also with a crash of the leader or a host |
| Limits and managers | Eight jobs under a limit of 6 CPUs and 2 batch jobs | All faults of managers, power losses, preemptions, and the replacement of a manager while any of them crashes |
| Campaign | That of `TestCampaign` | The 27 kinds |

## Promises

The first five are the brief's and the README's. The others are the sections of [guarantees.md](../docs/guarantees.md).

| Promise | What the record must show | Result |
|---|---|---|
| P1: two copies; a restart uses the newest checkpoint, never a mix | Two holders of each image in every status. No rank resumes below a confirmed checkpoint. Every page and message verifies | Held |
| P2: at most one interval is lost | The running time of the lost steps, from `/proc` | Held |
| P3: each message once, in order | The program verifies every word | Held |
| P4: no overcommitment | Each host's VMs, counted every 10 ms | Held |
| A straggler is found and moved within seconds, and a move costs less than its stall; snapshots are staggered | | Not checked. See [performance.md](../docs/performance.md) for the misses |
| Limits hold, and usage is counted once | No list of jobs exceeds a limit. The final usage has each job once, and the sampled CPU-seconds within 3% | Held for one user. Groups and priority limits were not checked |
| Files and standard output are rank state | Every file and each rank's output equal those under `mpirun` | Held |
| The job directory is coherent | Ranks digest the files and records that others have written | Held for reads, writes, appends and renames |
| A live base is current, and a replay does not see its own future | Scripts of `sbatch` rotate and remove files, through restarts and resumes | Held. Nobody else changed the directory |
| The end of a job discards no saved work | A suspension, or an MPI job's cancellation, undoes no step. The resumed job's output is right | Held. Time limits and `gang put` were not checked |
| A night needs no client | A preemption undoes no step, also if the leader crashes | Held. Chains were not checked |
| Published files are saved, whole and in order | A reader polls every 10 ms. Data with a random line precedes its marker, and neither ever changes | Held |
| A job script runs once, and its steps are rank state | P1 to P3 for the tasks. Each `scontrol requeue` and each `sbatch` in a job takes effect once | Held |
| A job announces only what is there | The server finds each announced product, with the digest in the message | Held. Forbidden destinations were not tried |
| Faults stay local | Each restart has a request, or a fault of a host that the job used | Held |
| Short outages cost no rollback; sessions survive them | No restart for a pause of 0.8 s, and the right output after longer outages | Held. `TestOutages` checks the length of the wait |
| Recovery takes seconds | Every job steps again within 90 s | Held, except under the overload in the findings |
| Constraints hold, and a drain loses no work | No status or step is on another host. A drain or a stopping agent undoes no step, and erasing a drained rack loses no copy | Held. `--at` was not checked |
| Changing the managers restarts no job | No restart, and all managers vote again | Held |
| Disk use is bounded | Each store's size, and empty stores at the end | Held |
| A job reads what its owner would; links; a restore of the managers; stalls; quarantine; signals | | Not checked. They rest on their own tests |

## Runs

All ran on 4 CPUs of a shared virtual machine with Linux 7.3. Operations are the checkpoints, moves and restarts that succeeded, and products are the verified reads of published files.

| Commit | Run | Faults | Jobs | Operations | Rollbacks | Most intervals lost | Products | Violations |
|---|---|---|---|---|---|---|---|---|
| c342e9d3 | `make audit`, seed 56711900, 12 min 10 s: the eight rounds that completed | 95 | 96 | 587 | 81 | 0.87 | 252 | 0 |
| c342e9d3 | Its round "scripts with outages" | 1 | | | | | | **Timed out**, and was not judged |
| 96aced3a | That round without the others, with the same seed | 8 | 12 | 65 | 9 | 0.35 | 200 | 0 |
| 96aced3a | Scripts, seed 60600 | 7 | 14 | 116 | 7 | 0.24 | 232 | 0 |
| f933ef9f to 82730a48 | 15 runs while the features arrived, seeds from 60010 | 511 | 603 | 2,475 | 428 | 0.86 | 3,455 | 7, in two runs. All were the check's |

The product changed once between c342e9d3 and 96aced3a, for jobs with `--no-requeue`, which no round submits.

Two modified builds ran once each. One that keeps prestaged pages after they were rewritten failed its first job with a wrong message, and its second hung.
One whose moves are all direct, which otherwise takes noise, passed 16 faults with ranks of 2 GiB.

## Findings

No violation by the product was found.

| Report | Cause |
|---|---|
| The timeout on c342e9d3 | Probably overload. The round shared 4 CPUs with the wide round and that of 2 GiB. Its jobs kept stepping, about ten times too slowly, but never all within one second as the test requires, and the leader missed a timeout of 2 s. **Three rounds at once need more than 4 CPUs** |
| Four ranks "rolled back without a restart" | The recorder followed a paused manager until the job had ended. `gang run` had printed the restart. The recorder now fetches the last status |
| A product vanished, and returned with other contents (three reports) | A batch job was canceled, which takes no checkpoint, and then resumed. That is a [documented limit](../docs/publication.md#limits). The exemption is [wider than the limit](changed-tests.md) |
| Five clusters, in two periods, made no step for 90 s | Other work was creating over a thousand network namespaces. In the second period, 290 processes waited for the kernel's routing lock, which `MPI_Init` and `MPI_Finalize` need. The first looked the same, but was not sampled |

The table of runs omits those five rounds, five in which the new checks or programs were wrong, and two that overlapped two minutes in which the machine's `/dev/null` was broken.
A job of large ranks once made no step for 33 s under a fault during a save, beside the wide round. That was not examined.

## Not covered

- Separate machines, limited links under large ranks, NFS, and users other than root.
- Ranks above 2 GiB, large ranks with several threads or in shared VMs, and jobs above 102 ranks. Only MPICH 4.0 ran.
- Noise and its remedies. No round adds noise.
- Most combinations of a long step, a disturbance and a victim: there are about 150, and the runs drew about 60 times.
- Changes by others to a live base, and what the table of promises names.

## The audit before the second release

Saves beside migrations, paced transfers, volumes, the guest's file cache, rollback from memory, shared VMs, preemption, chains and delivery arrived
within hours of each other. Each had its own tests. This audit was made independently of that code, and ran them together under faults.

### Method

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

### Promises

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

### Runs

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

### Findings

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

### Review of changed checks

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

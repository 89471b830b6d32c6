# Verdicts on the bugs that were known at 2566f39d

These verdicts are **model-labelled**, by a reviewer who wrote none of the fixes. They come from reading the code, tests, documents and journal at 5a13be72.
The review ran no test. It checked that each named test exists, and read the assertions of those behind a fix, except where a row says "not verified".
The rows of K2, K4, K9, K14, K16, K17, K19, K20, K26, K33 and K73 were updated later, from the records of their fixes and attempts.

| Verdict | Count | Meaning |
|---|---|---|
| fixed | 10 | A passing test covers the bug |
| partly fixed | 40 | The row says what remains |
| open | 42 | This includes bugs whose fixes were only rejected for their cost |
| impossible | 4 | The row has an argument that no fix exists |
| no bug | 3 | No promise covers it |
| run | 1 | For K100 to K107, which had never run |
| not run | 7 | Likewise, also if only a part has run |

A name such as `leads/NAME` is a script in `test/regression`, and "xfail" marks an expected failure. A test that "asserts" a bug passes while the bug exists.
"Not tried" means that the review found no attempt in the journal or the history. [open-bugs.md](open-bugs.md) also has the bugs that were found later.

## Losses

| ID | Bug | Verdict | Evidence |
|---|---|---|---|
| K1 | A host failure before large ranks' first full checkpoint loses everything | fixed | `limits/late-memory-misses-first-interval`, and the coordinator's scenario `growth`. A cut follows each doubling of memory. A failure before it commits still returns to the earlier one, which at full size was 502 s after the first step |
| K2 | `gang resume` undoes files that consumers have seen | partly fixed | `files/resumed-batch-job-undoes-products` and `files/resume-before-failure-undoes-products`; [the fix](bug-resume-undoes-products.md). Remaining: xfail `files/resume-undoes-output-of-failed-run` and `files/resume-undoes-published-removal` |
| K3 | Faults around a cancellation lose what the stopping job wrote | partly fixed | `clients/full-second-host-loses-canceled-output`: the files get one copy. Remaining: a second disk with no space at all (xfail `clients/second-host-without-space-loses-output`), and no hosts within 30 s, which `TestRepeatedStopEndsWithoutHosts` asserts |
| K4 | A restore fails after a large open host file is replaced | partly fixed | `directory/replaced-large-file-is-never-saved`: [later checkpoints save the file](bug-replaced-large-file-is-never-saved.md), up to 4 GiB. Remaining: an earlier checkpoint (xfail `directory/large-file-is-replaced-after-checkpoint`), and [data sets](replaced-host-files.md#data-sets) |
| K5 | A host failure costs a batch job all its work | open | No test. Periodic checkpoints with `--requeue` were [built and undone](batch-checkpoints.md), because a job with an outbound connection failed from them |
| K6 | A message in the grace period makes a host failure final | open | Xfail `leads/last-message-prevents-repeated-stop`. [Two designs](one-clock-of-running-time.md#messages-of-a-job-that-is-stopping), neither built |
| K7 | A static program with all signals blocked outruns its paused agent | partly fixed | `leads/paused-agent-lets-masked-program-run`. Remaining, with no test: an agent that is starved or frozen by a cgroup, and a pending `SIGCONT`; [examined, not built](bug-paused-agent-lets-masked-program-run.md). P2 still promises the bound for a starved agent |
| K8 | A restore of the managers forgets the newest records | partly fixed | `TestFinishedRestoreKeepsAJobWhoseRecordIsOnHostsThatAreDown` and `TestOriginalManagersTakeACommitOfAnUndoneRestore`. Remaining: the last milliseconds (no test; [an option on paper](record-copies.md#who-keeps-a-copy)), and the release after 10 s, which `TestHolderThatSyncsNoRecordDelaysTheReleaseOnlyUntilTheTimeout` asserts |
| K9 | One damaged block or one rack can take the last copy | partly fixed | `TestRedirectedCopyStaysOutOfItsWritersRack` and `TestPlanPrefersASlowHostToTheWritersRack`. Remaining: a plan prefers disk room to another rack (xfail `limits/copies-stay-in-rack-for-free-slots`; [two variants failed](bug-first-plan-uses-writers-rack.md)), and no restart falls back to an older checkpoint. `TestLossOfBothCopies` asserts the named failure |
| K10 | An idle background server is killed while other ranks need it | open | Xfail `leads/idle-server-is-killed-early`. Termination is undecidable, but this case is not: the server could stay until all ranks have exited. [Two designs](background-processes.md#what-remains), neither built |
| K11 | Direct transfers into a shared mapping can be lost | open | No test. [Three options](mapped-files.md#another-file-systems-transfer-into-a-mapping-lost-its-data) were examined and not built. That Linux allows no fix is not verified |

## Wrong answers

| ID | Bug | Verdict | Evidence |
|---|---|---|---|
| K12 | A pipe keeps the lines of a rolled-back run | impossible | A line that is printed before its checkpoint cannot be taken back, so a pipe is either prompt or exact. [The exact default](redirected-output.md#the-default-for-a-pipe) was built and stalled programs. Xfail `leads/pipe-keeps-rolled-back-number` |
| K13 | Locks in a live base exclude no other job | partly fixed | `reports/array-tasks-update-under-locks`. Remaining: other users' jobs, jobs that do not publish, programs outside the cluster, locks on directories (xfail `reports/directory-flock-excludes-no-job`), and a file that was opened before another's lock (xfail `reports/unwritten-descriptor-misses-handover`); [the list](claims.md#what-remains) |
| K14 | A file overwritten for 30 s is published half written | partly fixed | Pauses no longer count (`core/pause-publishes-half-written-file`), and SQLite is exempt (`TestDatabaseIsNeverPublishedInsideATransaction`). The main case remains, and `TestReopenedFileKeepsItsPositionInTheOrder` asserts it; [the options](publication.md#a-file-that-is-opened-again). So does the order of a file that is closed twice (xfail `files/marker-precedes-rewritten-data`; [an attempt](open-bugs-of-shared-directories.md)) |
| K15 | A restart repeats outbound requests | impossible | The server takes no part in a cut, so a job that restarts cannot know or undo what it received. Nothing fences a write that follows its check either. Failing a job with `--no-requeue` instead was [built and taken back](slurm-commands.md) |
| K16 | A job misses changes of a published file that it holds | partly fixed | `directory/open-published-file-ignores-host-change`. Remaining: a locked file and an edit that keeps the size and time (xfail `directory/locked-published-file-ignores-host-change` and `directory/edit-keeps-size-and-time`; [both tried](open-bugs-of-shared-directories.md)), and with no test a mapped file or one with several names |
| K17 | A job misses files that arrive in an uploaded root | open | Xfail `directory/uploaded-root-misses-arrival`. Without a shared file system, [only the client can read them](output-only-directories.md). A live base for a shared run directory of `gang run` was not tried |
| K18 | A rank continues on a host that lacks a later directory | open | No test. Linux reports no failed lookup, and [requiring every directory](host-view.md#hosts-that-lack-a-directory) was rejected on paper |
| K19 | A private `$HOME` has stale dot files, and discards their changes | open | Xfail `directory/dot-file-change-is-discarded` and `directory/private-home-keeps-open-dot-file`. [Saving the changes](open-bugs-of-shared-directories.md) was built and not kept. [A union in FUSE](host-view.md#the-home-directory) was examined |
| K20 | A resumed job misses others' versions of files that it appended to | partly fixed | `files/appended-file-ignores-equal-size-edit` covers edits after a publication. That a rolled-back name is visible after one is not verified. Paths that are not published are unchanged: xfail `directory/unpublished-append-hides-edit`, not tried |
| K21 | Without extended attributes, another's empty directory stays hidden | partly fixed | `directory/unmarked-empty-directory-stays-hidden`. Remaining: a directory that had entries (xfail `directory/used-unmarked-directory-stays-hidden`), and one that a rolled-back run created; [why](bug-unmarked-empty-directory-stays-hidden.md) |
| K22 | A hard link outside the live bases keeps old contents | open | Xfail `directory/outside-hard-link-stays-old`. [A write in place](live-base.md#hard-links) was rejected on paper |
| K23 | A late rename by the host splits the results | open | Xfail `directory/late-rename-splits-directory`. A search at the job's end was rejected on paper, because a later rename still escapes it |
| K24 | A fetch shows a job the file that it removed | fixed | `TestRemovedFileStaysHiddenAtEachStepOfAFetchOfItsAppends` |
| K25 | A log kept a line computed from a replaced linked file | open | [256 runs did not repeat it](host-view.md#a-linked-file-that-the-host-replaces), and the cause is unknown. `directory/replaced-linked-file-is-inconsistent` would show it, but now runs with a live base. Whether it still exists is not verified |
| K26 | Brief `EROFS`, `EEXIST` or missing names around replacements | open | [The `EROFS`](live-base.md#what-linux-does-not-allow) and [the missing name on NFS](roots.md#without-rename_exchange) were examined. The `EEXIST` has xfail `directory/mkdir-finds-removed-directory`; [its fix](open-bugs-of-shared-directories.md) made `stat` 2.2 times slower |
| K27 | Managers on old disks can answer from old records | impossible | [Two histories leave the same disks and messages](record-copies.md#an-old-disk-that-answers-clients), so an exact rule must wait for every host, also a dead one. Histories that share no host have no order but their clocks |
| K28 | A manager with `init` and an empty disk misleads the cluster | partly fixed | `administration/manager-with-init-founds-second-cluster`. Remaining, with no test: a client during an election, or once a new host has joined that manager; [one option was rejected](bug-manager-with-init-founds-second-cluster.md) |
| K29 | CPU time in `/proc` restarts at zero after a move | open | Xfail `leads/proc-cpu-time-goes-back`. Linux cannot set the counters, and [four other options](proc-cpu-time.md) were rejected on paper |
| K30 | A restart forgets the opens of a named pipe | fixed | `directory/restart-forgets-pipe-opens`, which requires the data or a failure that names the pipe |
| K31 | Rare `EINTR`, short counts, repeated epoll edges and clock steps | open | No test. These are what earlier fixes left: [the clock](bug-monotonic-clock-goes-back.md), [`EINTR`](shared-tracer.md), [`sendmmsg`](interrupted-system-calls.md), [epoll](vm-state.md). Not tried again |
| K32 | Reported goodput can be far from the true one | partly fixed | `TestGoodputOfAProgramWithPhasesEqualsTheTrueOne` and `TestGoodputOfEachRecordedShapeEqualsThatOfItsSteps`. Remaining: a job that never runs undisturbed. At full size it reported 0.53 for 0.45 |
| K33 | Memory kills are attributed to the wrong cause | partly fixed | `TestKillAboveASlotThatPageCacheHasFilledIsNotItsOwn`. Remaining (xfail `leads/tolerated-memory-kill-is-the-cause`): a failure after a tolerated kill has the cause `memory_limit`, and resumes from the older state. [An attempt](bug-tolerated-memory-kill-is-the-cause.md) broke other resumes |

## Crashes and hangs

| ID | Bug | Verdict | Evidence |
|---|---|---|---|
| K34 | A job without disk space for its output waits without limit | partly fixed | `limits/output-waits-without-reason`: the job says why, and succeeds once there is room. The wait has no limit, because [an end would lose the output](bug-output-waits-without-reason.md), and nothing is evicted |
| K35 | Unexplained stalls of 33 to 90 s in restores and saves | partly fixed | Two possible causes: `limits/restore-waits-for-evicted-host`, which CI does not run, and `TestRestoreWaitsForASilentHostAsLongAsItHasTaken`. A restart of 256 large ranks has since taken 67 s. The other two cases were not run again |
| K36 | A move of 8 GiB once made hosts unreachable | open | No test, and no attempt to repeat it. [Later moves of 8 GB](full-size-job.md#the-sequence-on-nine-and-on-29-machines) on separate machines finished. The cause is unknown |
| K37 | A stream with a full window stays idle after an outage | fixed | `core/full-window-stalls-after-outage`. The fix needs `CAP_NET_RAW` |
| K38 | Jobs whose ranks share CPUs with agents are held | open | No test. [Two changes were built](background-transfers.md), and neither helped |
| K39 | Replacing an uploaded root or linked file restarts the job | open | `directory/replaced-uploaded-file-restarts-job` asserts the restart. [A comparison of contents](host-view.md#a-linked-file-that-the-host-replaces) was built and removed, and other options examined |
| K40 | A background monitor fails or holds the job | impossible | A monitor makes the same calls as a loop that will write a result, so [one of them must lose](background-processes.md#loops-and-timers). The job fails by name. `TestBackgroundVerdicts` asserts the rule |
| K41 | A call waits for a directory server with a storage error | partly fixed | `TestFailedDiskIsReplacedByMemoryBeforeItIsAvoided`, at the level of files. After an unreadable page or `ENOSPC`, a call still waits for the restart, since an error would change the result |
| K42 | A save takes the disk space that a job's writes need | partly fixed | `limits/growing-files-restart-job-in-save`. Remaining, with no test: [the log, and writes through the coordinator](bug-growing-files-restart-job-in-save.md) |
| K43 | Some deadlocks are not reported, and replace good checkpoints | open | No test. A loop that counts its iterations is [undecidable](stalled-jobs.md#loops-of-tests). Spinning threads, static MPI, `MPI_Finalize` in a step and the window of 0.4 s were not tried |
| K44 | Launches stall while a kernel removes many network namespaces | open | No test. [Profiled](rank-cost.md#the-limit); no fix was tried since |
| K45 | A named pipe held open in two VMs fails the job | open | Xfail `leads/held-named-pipe-fails-job`. inotify was rejected on paper, because it shows no read that returns 0 |
| K46 | A resume fails after a rename, or without a displaced original | open | `TestResumeInARenamedDirectoryFailsByNameUntilItIsRenamedBack` and `TestResumeWithAnUnreadableOriginalFailsByName` assert the failures. [A restore from the new path](repeated-resumes.md#a-directory-that-the-host-renames-before-a-resume) was not built |
| K47 | A crash within an append, then a resume, gives a conflict | partly fixed | `TestResumeUndoesALongAppendThatWasInterrupted`. Remaining, with no test: a crash inside one write, which is [undecidable](explicit-changes.md) |
| K48 | A task that is killed from outside fails its step | open | Xfail `leads/killed-task-fails-job`. [Three designs](bug-killed-task-fails-job.md), none built |
| K49 | State that cannot be saved fails the job at a checkpoint | partly fixed | `programs/short-lived-tool-fails-job`, `TestUnsavableStateDelaysCutsUntilTheHold` and `TestUnsavableStateFailsOnlyTheMove`. State that lasts for about an interval still fails the job; [the options](unsavable-state.md) |
| K50 | Shared mappings with two writers, or directory locks, fail the job | open | `TestConflictingSharedMappingIsFatal` asserts the failure. [Locks on directories](claims.md#what-remains) were examined. The false conflicts have no test, and were not tried |
| K51 | A static program's blocked `vfork` child fails the job | open | Xfail `leads/static-blocked-vfork-fails-job`; [the options](blocked-vfork.md) |
| K52 | Crossed PMIx fences hang, as do wildcard receives over UCX | fixed | `runtime/crossed-fences-hang`. The receives are no bug of `gang`: they hang under `mpirun` too |
| K53 | Wide steps and jobs starve; a static `mpirun` is not replaced | partly fixed | `TestSmallStepsDoNotStarveAWideOne` and `TestGroupMembersDoNotStarveAWideJob`. The static `mpirun` has no test, and was not tried |
| K54 | A killed agent stays in state `D` | fixed | `TestExitWatcherReleasesKilledNodeThatWaitsForItsOwnMount`, with a stand-in for the agent |
| K55 | Commands fail in a long election, or with one of two hosts | partly fixed | `TestCallWaitsForAnElectionOnlyWhileMostManagersAnswer`. The refusal with one host stays, for the reason of K27; `TestOnlyAMajorityOfTheHostsThatWereUpEndsTheWait` asserts it |
| K56 | Admission does not bound an agent's memory for job directories | open | No test; not tried. The soak was not repeated |

## Security

| ID | Bug | Verdict | Evidence |
|---|---|---|---|
| K57 | One user can take all disk space and reserved CPUs | no bug | A storage quota would be a new feature, and `gang limits` bounds the CPUs. Others' jobs wait, and lose nothing: `limits/kept-checkpoint-fails-new-job` |
| K58 | A job can send datagrams to some host sockets | open | No test of the remaining cases. [Covers and Landlock 9](host-view.md#the-root-directory) are in place; not tried again |
| K59 | A job can read, and sometimes write, the host's named pipes | open | Xfail `leads/host-named-pipe-is-readable`. [Four options](live-base.md#what-linux-does-not-allow) were examined and not built |
| K60 | New nodes and secrets are visible to a running job | open | No test of these windows; not tried |
| K61 | Hosts trust each other, and stores and streams are unencrypted | no bug | [The stated trust model](../docs/security.md#limits). Encryption and authenticated metrics would be new features |
| K62 | Servers see the host's address; a cut-off host misses revocations | no bug | Inherent in a relay and in a partition. [No document promises otherwise](../docs/security.md#limits) |
| K63 | Later mounts briefly allow `chmod`; `..` needs no search permission | open | No test. The options for [the mounts](host-view.md#the-root-directory) and for [`..`](live-base.md#what-linux-does-not-allow) were examined |

## Missed promises and targets

| ID | Bug | Verdict | Evidence |
|---|---|---|---|
| K64 | The job of 256 ranks of 8 GB has never finished | partly fixed | [It finished once](full-size-job.md#the-fifth-run), with verified output; a benchmark, not a test. Its goodput was 0.38 to 0.52, with one host failure. A cost of 10% to quiet steps is not excluded |
| K65 | One full disk discards all second copies of a cut | fixed | `limits/full-disk-discards-all-copies` and `TestFullReplicaHostIsReplacedWithinTheCut`. At full size, no cut then aborted without a fault |
| K66 | Saves at full size are slow, and send surplus bytes | partly fixed | `limits/presave-sends-swept-memory`. The pause fell from 18 s to 4.8 s. The presave still took 250 s against a limit of 34; [the obstacles](full-size-job.md#what-stands-in-the-way-now) |
| K67 | Automatic moves of 8 GB ranks do not finish | partly fixed | `TestMoveThatWouldOutlastItsNoiseDoesNotStart`. Three finished on 9 and 29 machines, after a wait of up to about a minute. None has at full size, where a requested one took 107 s |
| K68 | Every goodput target is missed | open | Benchmarks only. After [cheaper moves](cheaper-moves.md): 0.88 to 0.93 under heavy noise, and 0.92 to 0.99 under light noise. 256 small ranks and the modelled night were not measured again |
| K69 | Several kinds of straggler get no remedy | partly fixed | `TestWeakNoiseMovesRanksDuringASaveOnceItHasLasted`. Memory noise, slow NFS, losses near the jitter and shared CPUs were not tried. The 20% slowdown without a spare core is not verified |
| K70 | Some moves cost more than the stall that they end | partly fixed | `TestMoveThatWouldOutlastItsNoiseDoesNotStart`. An early move still costs 7 s, and the 4 of 43 were not measured again; [what was tried](cheaper-moves.md) |
| K71 | A silent failure costs the eviction wait besides the rollback | open | `TestOutageCosts` measures it, outside CI. It is the price of [surviving outages](suspicion-and-eviction.md). At full size a failure cost 503 s |
| K72 | A faulty disk rolls its jobs back | partly fixed | `operator/coordinator-cannot-leave-hung-disk`, `operator/writer-cannot-leave-hung-disk` and `TestRecoveredDiskRollsBackNoJob`. Remaining, with no test: unsaved data that the disk cannot return, or that exceeds the memory for it; [the design](faulty-disks.md) |
| K73 | A reset of one stream restarts the job | partly fixed | `TestBackoffIsReversedWithoutTheOption` covers the stalled agent before Linux 6.15, on a newer kernel. The restart remains; [a copy of every byte](resumable-connections.md#a-reset-of-a-ranks-own-stream) was rejected on paper. The false program failure [remains only if all of `fs.aio-max-nr` is in use](bug-aio-limit-hides-reset.md) |
| K74 | An outage in a move's switchover restarts the job | partly fixed | `TestOutageInEachStepOfAnOperation`, simulated. Remaining: a silent source that keeps no rank, which `TestOutageOfASwitchoversCoordinatorOrSource` asserts; [why](bug-outage-in-switchover-restarts-job.md) |
| K75 | Overloaded hosts are evicted, and launches wait for none | partly fixed | `TestLaunchWaitsForASilentHostAsLongAsItHasTaken`. An overloaded host is still left after the job's wait; [examined, not built](bug-launch-waits-for-no-host.md) |
| K76 | Saves slow the job, and take too much CPU time | open | Benchmarks only. After [several optimizations](steps-around-saves.md), a save takes 3.5 to 4.5 CPU s for each GiB against 2.7, and steps take 1.2 times as long at full size |
| K77 | Thousands of ranks miss the targets for launch, pause and restart | open | Benchmarks only. Not tried or measured since [the last run](wide-jobs.md) |
| K78 | The control plane misses its targets at the largest sizes | open | Benchmarks only. Not tried or measured since [the last run](wide-jobs.md) |
| K79 | The standby fetches too little, and recovery is slow | open | No test of the coordinator's directory or of an early load; not tried. The earlier fix of the fetch [has now run](full-size-job.md#the-sequence-on-nine-and-on-29-machines) with ranks of 8 GB |
| K80 | A stopping agent gives up, and its jobs roll back | partly fixed | `operator/agent-stop-without-leader-rolls-back` and `TestStopFallsBackFromAMoveToCutsUntilOneCommits`. The agent still stops after `stop_timeout` or a minute without a leader, and gives up a batch job after a minute |
| K81 | An agent on a cloned disk evicts its paused original | partly fixed | `operator/clone-evicts-paused-original`. Remaining: a clone with the original's address, and an original that is silent beyond the eviction timeout |
| K82 | Some faulty links are missed, and some busy disks quarantined | open | No test; not tried |
| K83 | Pauses, moves and rollbacks miss their targets | open | Benchmarks only. [Sweep windows](sweep-windows.md) give ranks of 8 GB pauses of 46 to 109 ms. The listed cases were not measured again |
| K84 | Small file calls and batch starts are slow | open | Benchmarks only. Not tried since [the last work](job-directory-speed.md) |
| K85 | Some Slurm options and clients do not work unchanged | open | Not tried. [The refusals](../docs/slurm.md) name the option. `--deadline` removes no job, because the last release documents that |
| K86 | A change of leader leaves hidden links in users' directories | fixed | `TestCleanupOfARemovedJobOutlastsItsLeader`. [A restore of the managers, or three failed hosts](bug-leader-change-leaves-originals.md), still leaves them |

## Tests

| ID | Bug | Verdict | Evidence |
|---|---|---|---|
| K87 | CI runs no reproducer of the remedies for noise | open | They are still in `idle-machine.txt`. CI gained tests on models and recordings, such as `TestRankOfEachRecordedShapeGetsARemedyOnlyIfItSlowsTheJob` |
| K88 | Most cluster tests do not use the default timeouts | partly fixed | `TestOutageStopsTheTimers` and `TestQueueDoesNotOvertakeAWaitingJob` use them too. Most cluster tests still do not, and all 30 kinds of fault meet them only outside CI |
| K89 | The fault checker accepts products that a resume undoes | partly fixed | `checkProducts` now exempts only what is first seen once a cancellation has ended a batch job, or 1 s before. That is still the behavior of K2 |
| K90 | A job once made no progress under continual moves | partly fixed | `TestMPI` no longer lengthens its pauses, and fails at 500 moves. [48 runs needed at most 21](continuous-integration.md#what-was-still-left-to-chance). The cause is not verified, and an audit round has since stood still for 90 s under moves (K94) |
| K91 | The test of holds after a lost replica tolerated a hold | partly fixed | `campaign/held-after-replica-loss` forbids any, but CI no longer runs it. `campaign/commit-after-replica-loss` requires only the commits |
| K92 | A broken build was not always caught | partly fixed | `TestBrokenBuilds` waits for events. Most of its cuts still meet ranks at a gate, and a second restart within 5 s of a power loss still passes |
| K93 | Seven tests each failed once under load | open | `TestOutages` had K74. A stalled disk [may explain two](continuous-integration.md#what-was-still-left-to-chance). No cause is verified for the others |
| K94 | Some rounds of the audit were not judged, or were dropped | open | The rounds with outages or large ranks were not run again. The round "scripts" of `TestAudit` [failed in one of two runs](fault-testing.md#timers-failed-operations-and-waits-for-slots), with 90 s without a step under moves |
| K95 | The fault checker does not judge failed operations | partly fixed | Each failed operation now needs evidence for its error (`TestCheckOperations`, whose cases are not verified). The 5 s after a fault and the exempt checkpoint request [remain](fault-testing.md#timers-failed-operations-and-waits-for-slots) |
| K96 | Three reproducers pass on any of several attempts | fixed | `campaign/fatal-signal-saved-in-hold`, `checkpoints/crash-in-save-blocks-checkpoints` and `checkpoints/moved-files-need-source` make one attempt |
| K97 | The emulated machines tolerate stalls of 15 minutes | open | Their waits are still 900 s. Not tried |
| K98 | The test of presaved output timed out once | fixed | `checkpoints/presaved-output-survives-crash-and-move`. This review checked the change: it writes 38.9 MB, at most 16.8 MB stay unsaved, and it waits for 20 MB |
| K99 | Changes of tests lost some coverage | partly fixed | Restored: a second signal (`leads/batch-rename-gets-eintr`), `NODE_FAIL` in a unit test (`TestOnlyAJobThatEndsWithItsHostIsNodeFailed`), and one bound (`TestDetectionTimeRaisesTheLossToFailures`). The other four cases were not tried, and the bound for survivors stays looser |

## Never run before

| ID | Bug | Verdict | Evidence |
|---|---|---|---|
| K100 | A night of 40 large jobs on 1,200 hosts | not run | It is still only [a model](../docs/performance.md#the-whole-night-modelled) |
| K101 | Recovery, the space check, the standby and pre-copies at full size | run | Once, in [the fifth run](full-size-job.md#the-fifth-run). Not with a real model, and not after the later fixes |
| K102 | Live bases on NFS between machines, or on other file systems | not run | `test/qemu/check-nfs` has one kernel. Claims have not run on NFS at all |
| K103 | The audit with large ranks, noise, other users and other MPIs | not run | Only two other rounds of `TestAudit` were run again |
| K104 | The audit of limits, chains, restores, stalls, quarantine and signals | not run | The campaign now checks time limits and grace periods. Independent tests (model-labelled) covered some of the rest, and their finds are in `test/regression` |
| K105 | Slow replicas, chains and deliveries in the simulation | not run | Only the first now is: `TestSlowReplicaHostIsReplacedWithinTheCut`. `TestRankMovesToAHolderOnlyWithRoomForItsChanges` covers only the reservation of a move to a holder |
| K106 | Outages before Linux 6.15, mappings on 6.12, and AMX | not run | The emulated Linux 6.1 runs no outage |
| K107 | Very wide scripts and clusters, and real applications in CI | not run | `scripts/checkskips/allowed.go` still lets CI skip `-large-ranks` and `-full` |

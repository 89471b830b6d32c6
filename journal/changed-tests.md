# Tests that the fixes changed

An independent review (model-labelled) compared each changed test with its version in 2bbe24b. The question was whether the new test is as strict.

| Test | Change | Verdict |
|---|---|---|
| `TestColdStartWaitsForSlowHosts` | Allows `CopyImage` calls, which now verify copies, and answers them | As strict. A call to a host that holds no copy raises `replica_repaired`, which the test forbids |
| `TestTransferRemovesOnlyOrphanedTemporaryFiles` | Replaced by `output_lease_test.go` | Stricter on orphaned files: the whole tree is compared after a takeover at each step. That an input omits them has its own test. Its nested transfers of one job are no longer possible |
| `TestDisplacedInputsAreKeptUntilTheFinalOutput` | The same | Stricter on the result, with and without extended attributes. **Weaker in two cases**: a record that outgrows its attribute, and a name that is not UTF-8. `output_record_test.go`, written for this review, covers both |
| `TestOutputFollowsOnlyUnchangedInputLinksToDirectories` | The job's own earlier link is now replaced | As strict. A user's link tests the diversion, and the tree outside must stay the same |
| `TestOutputIsDurableBeforeItIsReported` | 8 writes instead of 6; records `rmdir` and `link` | As strict. The count is still exact. Changes within a removed directory are exempt, but its removal must be synced |
| `TestOutOfBandByteSurvives`, `TestUnsupportedStateIsNamedAndGuestRunsOn` | Without `CONFIG_AF_UNIX_OOB`, the first sends over TCP and the second omits one case | As strict. No program can have the omitted state on such a kernel, and other kernels run them unchanged |
| `TestConflictingSharedMappingIsFatal` | A second store follows the other rank's mapping | As strict. The old sequence is no longer a conflict, and `directory/mapping-misses-mapped-stores` covers it |
| `small_calls.c` | `check_writes_do_not_sleep` is deleted, and three checks are added | Stricter on results. The deleted check asserted the speed of the removed cache |
| `TestRunNamesWhyProgramCannotBeExecuted` | A binary file instead of a text file gives "exec format error" | As strict. `clients/script-without-interpreter-line` covers the text file |
| `restore_huge_pages_test.go`, `guestcache/cache_test.go` | Deleted | They tested only deleted code |
| `test/fault/observer.go` | Reads the main PID of a VM | As strict. If the read fails, it counts one slot too many, never too few |
| `TestCrashAfterTheLastCheckpointIsReportedAndLosesNoWork` | Replaced by three scenarios | Stricter. One crash must now keep the output, within the same 5 s. Two crashes keep the old assertion and limit. The limit of 35 s applies only to the new scenario without hosts |
| `leads/moved-shared-pages-escape-limit` | Accepts a failed `gang migrate` if the job fails, and has a variant with two ranks in a VM | Stricter. The job's reason must now name the memory limit |
| `leads/large-host-file-differs-after-resume` | `DATA_SET_SIZE` overrides the size | Unchanged by default |
| `zones/daemon-restored-into-first-slot` | With `SHARED_CPUS`, it compares cgroups instead of CPUs | Unchanged by default |

The other edits to existing tests that this review saw follow new signatures, extend a model or add cases. They remove no assertion.

A second review (model-labelled) read the later changes to `test/e2e/overlap_test.go`, `test/fault` and the reproducers. One was looser, and is repaired:
`moved-shared-pages-escape-limit` accepted a failed move with one rank too. The overlap test still assumes that the first cut comes within 4 s.

## Since b55ae3e

An independent review (model-labelled) compared each changed or deleted test with its version in b55ae3e.

| Test | Change | Verdict |
|---|---|---|
| `TestKnownIssuesNameEachExpectedFailure` | Deleted with `expected-failures.txt`, and restored in cffc9d1a | As strict again. It now reads the `expected-failure` files, and requires a script and a README entry for each |
| `runtime/background-killed-during-hold` | None, but the product's limit rose from 10 s to 60 s | **Asserted nothing** with its pause of 15 s. Repaired: 70 s |
| `checkpoints/crash-in-save-blocks-checkpoints` | An attempt that misses the pin is repeated | **Looser**: five misses passed without a crash. Repaired |
| `TestRunningReaderReceivesLastBytesOfClosedLocalPeer` | Replaced by `TestClosedLocalSocketKeepsUnsentBytes` | Stricter, but **skipped before Linux 6.15**. Repaired: only the wait for probes is omitted there |
| The reproducers' harness | Gates replace sleeps; timeouts of 5 to 100 s mostly become 60 or 120 s | As strict on results, because the bugs hang without end. They no longer bound durations, which belong in benchmarks. See the runs below |
| The reproducers' verdicts | Exit code 2, an unexpected pass and another message fail | Stricter |
| Test clusters and QEMU guests | The failure timeout is 60 s | Stricter on restarts: the exemption after a host failure is gone, and a failure without a fault fails a Go test or reproducer. Only tests that set 3 s still show that a healthy host meets the default |
| `test/qemu/emulate`, `check-zones` | One attempt; `check-unit-tests` also runs the event counter tests | Stricter |
| `test/fault` | 18 faults a round instead of 8, each repeated until it takes place; a promise of recovery; required operations | Stricter. The seeds select other faults. A missed attempt exempts only the hosts that it disturbed |
| `TestRestoreOfAnOlderBackup` | All three jobs must resume | Stricter. The deletion of an unknown job is still asserted |
| Leader's `storage_test.go` | No transition check for a backup's import or a `record_restored` change | As strict. Neither is a transition, and the harness now also fails on the core's own check |
| `TestRetentionFollowsCommitsAndRemoval`, `TestHeartbeatsStoreNothing` | One more tick | As strict. The tick is the confirmation of the record copies |
| Simulation | Accepts `Aborted` from `Connect`; two crashes must now keep the output | As strict, and stricter. `expectUnsavedOutput` keeps a scenario |
| `mounts_test.go`, `restore_mounts_test.go`, script cases of `TestProgramsAreResolvedWithTheirMounts` | Deleted | They tested the deleted scanner and `needsMount`. The reproducers of the same bugs remain |
| `TestMountsAreReadOnlyAndOpenedAsTheOwner` | Asserts `MountedPaths`, for one user | As strict. Mounts no longer depend on the user, and the sandbox's test has the permissions |
| `TestInputSymlinks`, the tests in `copied_links_test.go` | Links stay links; the old assertions run on images in b55ae3e's format | As strict |
| `TestLargeOpenFileNeedsItsDigestOrItsChangeTime` | Two acceptances become refusals | Stricter. The acceptances were the bug |
| `TestOutOfBandByteSurvives`, `TestLastBytesOfClosedPeerArriveWithoutRead`, `random_files.c` | Fewer exemptions, more cases | Stricter |
| `TestClosedListenerRefusesAndFreesItsPort` | Expects `ECONNRESET` instead of the end of file | As strict, and what Linux does |
| The scheduler's property tests | `make` sets their seed | As strict. A plain `go test` draws a random seed, as in the other packages |

36 converted reproducers whose timing or workload had changed ran once against 2bbe24b, and 34 failed. `campaign/migrate-repeated-after-failover` passed because the
command returned an error, which it allows, and showed its bug in two further runs. `operator/reconnection-counts-suspended-time` passed, because its bug is newer than 2bbe24b.

A second pass (model-labelled) read the changes up to e39e97d.

| Test | Change | Verdict |
|---|---|---|
| `directory/replaced-linked-file-is-inconsistent`, `TestWritableFileIsMountedAgainAndIsLostUnlessTheHostHasItsContents` | The job must restart once, after one replacement instead of 100 | **Looser**: the tests now require a restart, and the script reads a result file instead of the job's log. See the third pass |
| Five `operator/restore-*` scripts | Wait for the record copies, and then as long as before | As strict for the bugs that they show. `operator/restore-loses-uncopied-command` has the window that they now avoid |
| The resets of `vnet` and `runtime/reset-after-close` | Drains are paused, or window updates dropped | As strict. Otherwise the bytes arrive, and nothing is left to lose |
| `repetitionTimeout` of `test/fault`, `guards/chain-input-exhausts-agent-memory` | Longer timeouts | As strict. They bound the set-up and the attempts, and no promise |
| `clients/migration-counts-freed-memory`, `programs/removed-build-directory-restarts-job` | A destination without a copy; a checkpoint instead of a timeout | As strict |

A third pass (model-labelled) read be4c3559, and ran the strict version of one script again.

| Test | Change | Verdict |
|---|---|---|
| `TestRandomChainsMatchALocalDirectory` | Removes the token attribute instead of replacing the run directory by a copy | As strict on logs and outputs, and it now asserts that no host wrote. `programs/renamed-run-directory-fails-batch-job` has the regression that the rename showed. **Looser in one case**: a copy with the same token and another inode number. Repaired by `TestCopyOfAMarkedDirectoryHasAnotherIdentity` |
| `test/qemu` | Waits are three times as long | As strict on results: no assertion changed, and a hang still fails. A slowdown of up to three times goes unnoticed. The factor of 2.6 is from [one run of one guest](continuous-integration.md#emulated-machines) |

The version of `directory/replaced-linked-file-is-inconsistent` before 5bc8f14 failed in 2 of 20 runs, four at once, so it cannot be an expected failure. **Its bug is open and has no test.**
Both times the job restarted and succeeded, but its log said that it had read the host's version or got an error. The probable cause, not confirmed, is that the log keeps a line of the discarded incarnation.

A fourth pass (model-labelled) read the changes from 5568a24 to 0f9ad27.

| Test | Change | Verdict |
|---|---|---|
| `nodes.sh`, `testcluster`, `test/fault`, two tests of the leader's resignation | Turn the eviction wait off | As strict: the limits and the restart at the failure timeout are the old ones. **That is no longer the default setting.** On real processes, only the nine kinds of `TestOutages` meet a wait |
| The simulation's schedules | Even seeds use the default wait | **The workload changed**: half of the seeds no longer restart at the failure timeout. The checks and the liveness limit are the same |
| The fault harness between faults | Ended every quarantine | **Looser**: a host that never returned went unnoticed. Repaired: it ends only one for flapping, whose 5 minutes exceed the harness's timeout. The release of that kind is not tested on real processes |
| The fault "partition from the managers"; the coordinator's `liveness` and `ending` | A suspicion or a pause instead of a restart | As strict for the new design. `TestOutages` forbids the restart, and the simulation requires one after the wait |
| The fault observer | Skips a process that it first sees after its VM's init has exited | Slightly looser: such a VM takes no slot in the capacity check. The false report behind the change was not reproduced |
| The wait for a round's last jobs | Grows with the shape | As strict: still 180 s for the existing shapes |
| The clean-up of `nodes.sh` | SIGINT instead of SIGTERM | As strict: SIGINT is the former immediate stop. `stop_node` still sends SIGTERM |
| `clients/killed-rank-loses-home-files`, `leads/canceled-suspension-loses-home` | `GANG_UPLOAD_ROOTS=1` | **Looser**: the default, a shared `$HOME`, had no such test. Repaired: both run both ways |
| `clients/existing-home-file-is-read-only`, `programs/home-changes-survive-move`, `directory/mounted-link-is-read-only` | The same | As strict for uploaded roots. `programs/live-home-changes-survive-move` covers the first two by default. **The third has no counterpart for a live base** |
| `directory/replaced-linked-file-is-inconsistent` | 100 replacements again, after an append, with no restart | Stricter. The previous version is `directory/replaced-uploaded-file-restarts-job` |
| `leads/polling-background-writer-is-killed`, `TestBackgroundVerdicts` | 75 sleeps instead of 150; a failure no longer passes | Stricter on the result. 75 s exceed the bug's 60 s, and only the unit test checks the 10 minutes |
| `leads/batch-rename-gets-eintr`, `leads/sigchld-handler-interrupts-dlopen` | 5,000 one-shot timers instead of a periodic one | The same assertion with fewer signals. **Lost**: a second signal within one call. Their author saw them fail on b55ae3e; this pass did not repeat that |
| `operator/restore-loses-uncopied-command` | After an error, the job must be canceled | Stricter. The fix makes the command fail, so the script ends before its restore |
| `operator/undone-restore-wins-later-restore` | Kills the manager before it stops a host | The same assertion. **Lost**: an original disk that lists one host as up, with which the manager now waits for that host |
| `TestLostMountIsReported` | A loss needs another directory at the path | As strict for the new design. Two reproducers require that the job survives a rename or removal alone |
| `TestBrokenBuildsAreCaught`, "restart after a short pause" | Groups the pattern's alternatives; the defect also skips the pause | Stricter; as strict |
| `directory/rename-between-roots`, `usage.txtar`, `TestSecondMPIProgramWorksOrNamesSteps`, the fixtures of the leader, manager and signals | Follow new names, fields and roots | As strict |
| `leads/cwd-renamed-into-other-root`, `leads/mremap-fails-after-checkpoint`, `leads/nonblocking-pipe-reader-gets-no-data`, `TestHomeDirectoryIsWritableAndSaved`, `TestRandomLinkScriptsMatchAPlainDirectory`, the VM's round trips | More cases or modes | Stricter |

Repairs of the fourth pass: the simulation runs each seed with and without the wait, so the old workload is whole again. `TestCampaignWithDefaults` runs the faults of hosts and links with the default wait,
and adds a lossy link, a slow link and a hung disk. Its first version ended a gray fault before the quarantine, and failed 2 of 20 runs on restarts that the quarantine caused.

`clients/pipe-gets-only-saved-lines` assumed that no cut follows a printed line, which early cuts exclude. It now repeats a round until a line is rolled back, requests no checkpoint, and compares the whole output.

A fifth pass (model-labelled) read the changes from d973bef to 3c757125. It ran only the repaired unit tests, and no cluster test.

| Test | Change | Verdict |
|---|---|---|
| `internal/host/batch`: priority, OOM score, signal, exit codes, files and log in the store, a withdrawn job | Deleted with the package | As strict: `test/launch`, and `TestWithdrawnIncarnationIsKilledAndRejected`. **Lost**: the reason's "of CPU time", and the program's name with exit code 127 |
| The same: the job ID check of `Remove`, the unsaved log's removal, scratch files, SIGKILL after the grace period, a repeated assignment | Deleted with no counterpart | **Looser**. Repaired by `joblog/archive_test.go` and `worker/job_end_test.go`, the latter with fake ranks |
| The same: `TestWritesToTheJobDirectoryAreCountedAndThrottled` | Deleted | **Looser**: two unit tests assert the charge and the delay, but none follows a real job's write to the throttle |
| The straggler policy, `pacing` | New cases and two struct literals | As strict: no existing assertion or limit changed |
| `TestDirectMoveIsJudgedByTheRateOfItsBlackout` | Reports noise for up to 10 s before the freeze | The same assertion. It no longer requires a freeze at once, which the new policy forbids for a costly move |
| `TestSurvivorsRollBackFromTheirMemory` | `kept_bytes` may reach the images less two arrays, instead of half of them | **Looser** upper bound, by the lost ranks' memory outside their arrays. Survivors now keep changed pages, so half can be reached. The lower bound and the result are the same |
| `TestSaveLeavesOnlyNodesInThePageCacheAndPrecopyAll` | No node may leave the cache, with and without `O_DIRECT` | Stricter |
| `TestCancellationDoesNotWait` | The same limit for `--force`; two tests of the wait | As strict for the new design |
| `TestOnlyAHostThatWasUpEndsTheWait` | Needs a majority | Stricter, but lost the removal of all awaited hosts. Repaired |
| `TestCommitsOfAnUndoneRestoreLoseToLaterOnes` | Sets `DecisionVersion` | **Looser**: the order of records without that field was untested. Repaired |
| `operator/undone-restore-wins-later-restore` | host-2 is down in the original records | The same assertion. **Lost**: original managers that run the job while half of their up hosts are absent, which the design now refuses |
| `clients/pipe-gets-only-saved-lines` | Up to nine rounds; compares with `gang logs` | As strict: it fails unless a line was rolled back, and no round hides a wrong line. The expected text now comes from the product |
| The simulation's seeds, the fault campaign | Each seed with both waits; a further campaign | Stricter. The old seeds, faults and limits are the same |
| Broken build "restart after a short pause" (58c466c6) | Also skips the outage logic | As strict: the same 800 ms pause and promise, and the unmodified build must pass. The shorter timeout alone no longer reaches a running job |
| `TestHostFetchesEachEntryOnce` | Bounds instead of an exact count | **Looser** by design: a sixteenth more entries. It also lost a barrier without puts; repaired, with one entry for each host |
| `TestMigrationSurvivesRemappingDuringPrecopy` | Half of the 40 moves used a feed | **Looser**. Repaired: 40 of each kind |
| `TestEachCostRaisesItsOwnLoss` | Raises `restartPause` instead of `detectionTime` | **Looser**. Partly repaired: `detectionTime` must raise the loss, but need not double it |
| The split of `jobfs` | Exported names, moved files | No test name is gone, and no assertion changed. **The workload changed**: mounts of even ranks serve bursts on the caller's CPUs, so tests with only rank 0 no longer cover busy polling |
| The agent's event queue and record copies, the leader's batch jobs, the sandbox's equal replacement | Assert the new behavior | As strict for the new design |
| Seven other reproducers, the model tests of files, `TestVerifyCounters`, `TestWaitState`, the VM's round trips | More cases | Stricter |
| `checkpoints/large-rank-survives-prestaging` | Allocates after the first cut; one attempt instead of three | Stricter |

`TestPriorityOfAUserOrdersTheQueueButPreemptsNoOtherUser` first lifts the default limit on priorities, which is the upgrade step in the changelog. Its assertions are the same.
`TestDefaultPriorityLimitOrdersOnlyTheOwnersJobs` covers the new default.

## Broken builds without timing

| Test | Change | Strictness |
|---|---|---|
| `TestBrokenBuilds` | Gates hold the job until its fault. No periodic cuts except in "no hold", and the default wait for an eviction | The same defects and promises. A scenario now requires its checkpoint to be confirmed. The campaign keeps periodic cuts and both waits |
| Its "restart after a short pause" | The pause lasts until the restart, or 2.5 s, instead of 0.8 s | Stricter for the unmodified build. The campaign keeps its pause of 0.8 s |
| The faults "cluster power loss" and "quorum loss, then a crash" | They end when a leader lists all hosts as ready, not before the nodes start | The test was wrong: it allowed a restart only within 5 s, which included the nodes' start and an election. Those 5 s now count from the moment at which a restart is possible. The set of jobs that may restart is the same |
| `TestSchedules` | Reports exactly the first five failed schedules | Stricter for the broken builds, which further failures on other CPUs could satisfy |

A sixth pass (model-labelled) read the changes from f933ef9f to a0890b84, and ran no test.

| Test | Change | Verdict |
|---|---|---|
| `TestBrokenBuilds` | The gates | As strict for the defects: each must still break the same promise. **The workload of the unmodified build changed**: most of its cuts meet ranks that wait at a gate, with messages in flight. The campaign covers the others |
| Its "job directory not rolled back" | The defect waits for about 20 steps, or 3 s, instead of 0.3 s | The defect is now certain to have an effect. The comparison that finds it is the same |
| Its "drop in-flight bytes" | Stops repeating once the job stands still for 4 s | As strict for the broken build. On a slow machine, the unmodified one may restart fewer than three times |
| "cluster power loss", "quorum loss, then a crash" | End when all hosts are ready | The old window was wrong, since no job can restart without a leader. **Slightly looser**: a needless second restart goes unnoticed until 5 s after the last host is ready, and the nodes get a timeout of their own before the jobs' 90 s |
| `TestSchedules`, `fillDisk` | The first five failures; the disk is full before the function returns | Stricter |
| `TestPriorityOfAUserOrdersTheQueueButPreemptsNoOtherUser` | Lifts the default limit | As strict. It now tests the upgrade step, and another test the default |
| The fault observer | A process in the commodity zone takes no slot | Needed for batch jobs. **Slightly looser**: nor would a rank that the product put there by mistake |
| The fault checker's disk limit, the stepper, the simulation | Parameters and options for new workloads | As strict: the defaults, seeds and limits are the old ones |
| `test/outbound`, `testcluster`, `guards/chain-input-exhausts-agent-memory`, the dashboard's narrow screens | Each wait has a timeout; shared functions | As strict. A wait that times out now fails the package |
| `TestRefusalsNameTheCause`, `TestUnpublishedVersionStaysTheJobs`, the scheduler's tests, three reproducers in `directory` | Follow `scontrol requeue` and new signatures; are no longer expected to fail | As strict, or stricter |

A seventh pass (model-labelled) read the changes from a0890b84 to c342e9d3, and ran no test.

| Test | Change | Verdict |
|---|---|---|
| The fault observer | Exempts the commodity zone only in rounds with batch jobs | Repairs the sixth pass's finding for every earlier round |
| The fault checker's products (f3e38ade) | A resume may undo a product that was first seen during the cancellation, unless a message announced it | The old check contradicted a [documented limit](../docs/publication.md#limits). **Looser than that limit**: it also exempts a product that a checkpoint published within that time, and applies to MPI jobs, where only a batch job showed the case. Rounds without a cancellation are unchanged |
| `TestAudit`, which CI does not run | Large ranks make 480 steps instead of 720, and lose the kinds "agent crash" and "holder destroyed". A checkpoint precedes every third fault, where an operation followed every second | The same checks. **The workload changed**: no move or restart has to succeed after a fault, and no large image loses its holder's disk |
| `TestRandomResumesFollowTheHostsRenames` | Transfers can crash, and odd seeds publish | The same assertions. **The workload changed**: the seeds give other schedules, and a third of the transfers complete, instead of three quarters |
| The fault workload | Fetches a job's last status, which a paused manager can hide | As strict: it adds evidence |
| `TestMergeEnvironment`, the exit codes of a launch | Moved to `guestprogram` | As strict |
| The broken builds "commit with one replica" and "job directory not rolled back", the coordinator's scenarios, PMI's `get_maxes`, the harnesses of VMs and managers | Follow moved code and new fields | As strict |
| The broken build "commit with one replica", the coordinator's scenarios, PMI's `get_maxes`, the harnesses of VMs and managers | Follow moved code and new fields | As strict |

## `--no-requeue`

`TestJobWithNoRequeueFailsWithItsHost` and `slurm/requeue-starts-script-over` expected such a job to fail with its host. [That behavior was taken back](slurm-commands.md), and both now require that it survives. They still require the refusal of `scontrol requeue`.

## A broken build with two defects

"cut with a plan from before a migration" removed two conditions at once. After other changes, its first five failing schedules all showed the other defect, a hang, so the expected violation was not among those reported.
It is now two builds, each of which removes one condition and must show its own violation.

## Timeouts of the emulated machines

**Longer, although no run failed.** On a host whose emulation is about three times slower, the systemd test needed 303 s of a wait of 360 s, and 1,187 s of a boot's 1,800. The delegated guest took 401 s there, and 481 s at f933ef9f, against 151 s on the earlier host.
These timeouts only end a hang: no check asserts a speed under emulation. The waits are now 900 s, from 270 and 360, and a boot has 3,000 s. The conditions that they wait for are unchanged.

## Review of the last three changes

The author of the audit (model-labelled) read them at 96aced3a, and ran none of these tests.

| Change | Verdict |
|---|---|
| `--no-requeue` | As strict, for the changed behavior: both tests assert the new state exactly. The reproducer no longer shows a job that ends as `NODE_FAIL` |
| The split broken build | Stricter: each condition must now be caught alone. The second build accepts any violation of liveness, not only its own |
| The emulated machines | The conditions are the same. **Looser in time**: a stall of 5 to 15 minutes now passes |

## Output that is saved between cuts

`checkpoints/presaved-output-survives-crash-and-move` wrote 22.9 MB and waited until 20 MB had two copies. A host saves only 16 MiB or more, so a save that began between 16.8 and 20 MB left the rest to the next cut, and the wait timed out in one CI run.
The test now writes 38.9 MB, of which at least 22 MB are saved wherever a save begins. Its conditions and its timeout are unchanged. No one else has reviewed this change.

## Events instead of time limits and repeated attempts

[The reasons and runs](continuous-integration.md#what-was-still-left-to-chance) are with the other work on CI. The verdicts are the author's.

| Test | Change | Strictness |
|---|---|---|
| `TestBrokenBuilds` | The disks commit only at a sync. A scenario starts once every rank is at its gate, not only rank 0 | Stricter: a power loss discards more |
| Its "commit without fsync" | The defect also omits an agent's other syncs | The same promise. Any one of them committed the journal |
| Its "drop in-flight bytes" | Waits for the step, or for the job's timeout, instead of 4 s | Stricter: the unmodified build always restarts three times |
| Its "no hold" | The 4 s without a step count only after a `job_held` event | Stricter |
| Its "job directory not rolled back" | The defect waits for a file, which the test removes 20 steps after the save began. The unmodified job restarts at step 70 | The same promise. Its cut still meets running ranks |
| Its "restart after a short pause" | The pause lasts 2.5 s and until `outage_started`, or until the restart | Stricter: the pause is longer |
| Its three scenarios with a restart at step 180 | The gates close until the observers have seen every new rank | As strict |
| The fault checker's products | Only a batch job's product may be undone by a resume | Stricter. It still exempts one that a checkpoint published during the cancellation |
| `campaign/fatal-signal-saved-in-hold`, `checkpoints/moved-files-need-source` | One attempt. The second drains its destination until the move, and first moves the source off the coordinator's host | Stricter |
| `checkpoints/crash-in-save-blocks-checkpoints` | The victim is stopped in its first writes, and killed once another host has pinned an image. One crash, one request | Stricter: it never passes without an aborted cut. The victim is no longer the coordinator's host. It fails with 31b3b2c |
| `campaign/held-after-replica-loss` | Forbids any hold, instead of one over 15 s, and needs an idle machine | Stricter, but **no longer in CI**. There, `campaign/commit-after-replica-loss` requires the commits, `TestReplicationExpectsAllThatTheReplicaLacksBeforeItSends` the expected bytes, and `pacing`'s tests the rate that follows |
| The throttle's end-to-end test | Waits up to 2 minutes for idle CPUs before it skips | The same assertions |
| `TestMPI`, from start to exit | Each rank gets up to 38 ms of CPU time between two moves, and 500 moves fail | Stricter: the pause no longer grows |
| `leads/batch-rename-gets-eintr`, `leads/sigchld-handler-interrupts-dlopen` | In every 11th call, the handler sets the timer again twice | Stricter: a second signal within one call is back |

## Review of the changes since 2566f39d (2027-01-10)

A reader who wrote none of them (model-labelled) compared each changed or deleted test at 735a957b with 2566f39d, and ran none of these tests.

| Test | Verdict |
|---|---|
| `campaign/held-after-replica-loss` | **Looser in CI**, which no longer bounds the hold on a real cluster. The wait for the commit grew from 70 to 120 s. Stricter on an idle machine |
| `checkpoints/crash-in-save-blocks-checkpoints` | Stricter in its attempts. **Looser in its faults**: the victim is never the coordinator's host |
| `TestReplacementOfAReplicaHasTheRequestedSpace`, deleted | **Looser**: `TestReplacementsShareTheRoomOfADisk` has no boundary of one byte, and never grants an optional replacement. The next plan now keeps the replacement, by design |
| `coordinator/testdata/slow_replica` | Four more cases. **Looser in one**: no case has a plan that names the writer as its own replica host |
| `TestDestinationEqualsMemoryAfterRandomMigrations` | **Looser**, though its text is unchanged: the product refuses its collapses after the first capture, and the fixture's freeze now stops its concurrent writer |
| `memory`'s `TestBrokenBuildsAreCaught`, `TestBrokenFastPathsAreCaught` | The first is stricter: one build for each defect, and a wrong page is required. **Looser in one defect each**: a direct test catches it, so nothing shows that the random test would |
| `TestBrokenBuilds`: "commit without fsync", "huge page moved in part" | **Looser**: both defects are larger, so the former, smaller ones need not be caught. The unmodified build meets a harsher power loss |
| `scripts/checkskips` | **One more skip**, of the new `TestCollapseGivesHugePagesBeforeTheFirstSnapshot`. No emulated machine runs it, so CI can pass without it |
| `coordinator/testdata/liveness`, `TestFailedSaveIsAttributedToTheReplica`, `TestEnvironmentOmitsOnlyWhatIsWrongInAVM` | As strict, for the changed behavior, which each asserts exactly or leaves to a new test |
| The other scenarios of `TestBrokenBuilds`, `TestMPI`, the throttle's test, `TestStdinWaitStartsAgainAfterWorkOrAClient`, `testdata/ending`, the store's crash recorder, the reproducers' runner | As strict. The runner now puts two scripts on each set of CPUs |
| `campaign/fatal-signal-saved-in-hold`, `checkpoints/moved-files-need-source`, the two `leads` with timers, the fault checker's products, `testdata/unpaused`, `TestOpenFileIsPublishedOnlyFromALateCut`, `TestChangesUnderBothNamesOfADirectoryFailTheJob`, `TestSchedules`, the list of releases | Stricter |
| `leads/paused-agent-lets-masked-program-run` | Stricter: it must pass |

The remaining changes add tests, or follow a new name or signature.

## Review of the changes since 63f684ac (2027-01-10)

An independent review (model-labelled) compared each changed or deleted test at 8ce89ccd with 63f684ac, and four reproducers with their original scripts. It ran only what the table mentions, the scripts once each.

| Test | Change | Verdict |
|---|---|---|
| `coordinator/testdata/slow_replica` | Replaced by `slow_replica_test.go`, on modelled links | More cases, but nothing asserted a request's size, that it is optional, or that a hung copy waits. `TestHungCopyRequestsAnOptionalReplacementAfter30Seconds` now does. **Still looser**: it allows 34 s, from 31, because the request now comes after 33.5 s. No case has a report without a byte count, and the others check outcomes instead of each command |
| The coordinator's `TestScenarios` | The scripts omit link probes and the check of the holders before a commit | **Looser** only in that a surplus request of these two kinds passes |
| `limits/presave-sends-swept-memory` | 75% of the memory changes instead of all, the link is unlimited, and the interval is 1 h | Stricter in its bounds: 441 MiB instead of 470, a limit on presaved bytes, and the output. **Looser in its workload**: the default interval, which bounds the observation, is not covered. The original passes, with 406 MiB |
| `workflows/replay-resubmits-expired-job` | Stops the restored `sbatch`, and removes the job after the crash | Stricter in its race, and it fails with 63f684ac. **Looser in CI**: the expiry needs `EXPIRE=1`. The original passes with `REMOVE=1` |
| `limits/full-disk-discards-all-copies` | The bound is the original's 855 MiB again, from 1,100 | Stricter. It forbids the aborted cut that the original requires, so the original fails at that precondition, and neither bounds the traffic after an abort |
| `files/locked-update-is-lost-silently` | The second job's lock is shared, because an exclusive one now waits | As strict: it fails with 2566f39d, with the lost entry |
| `TestRestoreOfAnOlderBackup` | Requires the restored run's result, instead of a replay | As strict, for the changed behavior. **Looser in coverage**: no real cluster continues from the original managers' checkpoint |
| `clients/removed-host-takes-batch-log` | The host is removed while it is down, without a drain | As strict. `operator/drain-leaves-only-log-of-batch-job` has the drain, and requires the log |
| `TestMoveIsDirectOnlyIfAPrecopyWouldCostMore`, two more tests of direct moves, `TestMoveFollowsTwoFailedOnes` | New prices, a smaller image and a faster link. The case of 60 GB is gone | As strict, for the changed behavior. `TestDirectMoveOverASlowLinkIsAbortedAndNotRepeated` fails if a direct move's cost is ignored |
| `TestOnlyStrongNoiseMovesRanksDuringASave` | Replaced: weak noise waits 5 s, instead of until the save ends | As strict, for the changed behavior |
| `coordinator/testdata/failed_replica` | A confirmed copy on a dead host is sent again | As strict: the abort is still required if no host is left |
| `reports/dashboard-holds-sqlite-database` | Its expected failure has `FAILED` instead of `COMPLETED` | The script is unchanged, and still fails |
| `TestRandomSharedDirectoryMatchesAPlainDirectory`, `TestRandomRacesLoseNoRecord` | The first has claims and two more operations, so its seeds give other schedules. The second runs without claims, as before | Stricter, and as strict |
| `TestPlanesHoldOneByteOfEachWord`, `TestExchangeMovesAllProcessesAndIsUndone`, `TestPinReleasesThePresavedPagesThatItReplaces` | More lengths and both implementations, one more step, one more assertion | Stricter |

The remaining changes add tests, or follow a new name, field or signature in the tests of `zone`, `vm`, `memory`, `jobfs`, `pacing`, `leader` and `state`, the simulation and the reproducers' library.

After that review, `TestQuietStepsLieOutsideSavesAndNoise` lost the first step from its exact list, because the benchmark no longer counts that step as quiet. Nobody else has reviewed this change.

`TestTimeLimitFollowsTheCoordinatorsClock` required the stop right after a report that skipped the warning's lead time, which is [a bug](bug-leader-outage-skips-warning-time.md). It now reports each second, and a new test keeps that assertion for a job without a warning.

## The campaign's checker, and restored tests (2027-01-10)

The verdicts are the author's. [The reasons and runs](fault-testing.md#stalled-observers) are with the other work on the campaign.

| Test | Change | Strictness |
|---|---|---|
| The fault checker's deadlines | One that falls into a gap of an observer moves to 1 s after that gap | As strict while the observers run. **Looser by that gap** otherwise, where the old verdict was chance |
| Its "no observer saw it run" | Passes if gaps cover half of the job's steps | The same. The job's output is now compared |
| Its failed operations and waits for slots | Are judged | Stricter |
| Its products | A resume may undo only what was first seen once the cancellation had ended the job | Stricter. A checkpoint's product that appears after that end, or within 1 s before it, is still exempt |
| `checkpoints/coordinator-crash-in-save-blocks-checkpoints` | New | Restores the crash of the coordinator's host |
| `TestReplacementIsNeverTheWriter` | New. The leader now has this guard, and the test fails without it | Restores the plan that names the writer |
| `TestSlowCopies` | A case with reports that lack progress | Restores the report without a byte count |
| `TestDetectionTimeRaisesTheLossToFailures` | The loss must double | Restored |

Not restored:

| Test | Why |
|---|---|
| `TestSurvivorsRollBackFromTheirMemory` | Two runs kept 49.7 and 49.9% of the images, whose sizes vary, so the old bound of half would fail by chance. The present one is 52.5% |
| The emulated machines' 900 s | A timeout relative to the host's speed needs runs of all guests on hosts of different speeds. Not tried |
| A real job's writes to the throttle, busy polling with only rank 0, the end of a flapping host's probation, a mounted link in a live base, and the other rows above that say "looser" with no repair | Not tried |

## Review of the changes since 54c180b9 (2027-01-10)

A reader who wrote none of them (model-labelled) compared each test that lost a line, up to 7fbd726f, and ran only those of `test/fault`, the leader and the coordinator.

| Test | Change | Verdict |
|---|---|---|
| `operator/drain-waits-without-reason` | The drain is scheduled 5 s ahead, before the third host stops | The same assertion, which accepts a drained host. **Looser on a slow machine**: if the stop takes 5 s, the drain completes and nothing is tested |
| `reports/replay-loses-claims-beyond-64`, which is new | A winner that has published before its pause gives a note instead of exit code 2 | **Looser**: such a run passes with a shorter replay, which may not reach 64 claims |
| `TestStopFallsBackFromAMoveToCutsUntilOneCommits` | Requires no permission for 9 minutes, and then one at a commit, instead of one after a minute | As strict, for the changed behavior: the old assertion was a loss of work |
| `TestJobThatCannotLeaveAHungDiskRestartsElsewhere` | The coordinator's host has 15 s, as a peer, instead of 2 | As strict, for the changed behavior. `operator/coordinator-cannot-leave-hung-disk` requires what that time is for |
| `coordinator/testdata/liveness` | A launch waits for a silent host | As strict, for the changed behavior. `TestLaunchWaitsForASilentHostAsLongAsItHasTaken` has the restart |
| `TestExportSelectsVariables`, the launcher's `TestPrograms` | Quotes after `=` stay; one more variable | As strict: both are exact, and the first has more cases. The review did not compare them with Slurm |
| `TestUnpublishedVersionStaysTheJobs` | Writes to the open file | As strict, for the changed behavior. `TestPublishedFileThatIsOpenForWritingFollowsTheBase` has the file that is only open |
| `TestBlockedChildOfVforkIsFrozenAndNotSaved` | A transient error that names `vfork` | As strict |
| `leads/cut-ignores-repaired-holders` | Reads the checkpoint's ID | As strict |
| The broken builds "commit with one replica", "restart after a short pause" and "keep spare slots that a restart has taken" | Follow the source | As strict: the same defects and promises. The first two ran, and were caught |
| `joblog/reordering_test.go`, `workflows/script-pipe-loses-lines-beside-timings`, `workflows/script-pipe-reorders-task-lines` | Deleted with the matching of lines by their contents | Follows the removal. `workflows/script-pipe-loses-and-repeats-lines` is an expected failure again. **Lost**: a later fix can repeat the two scripts' bugs unnoticed, unless it takes them from before 577894d3 |
| `TestWithdrawalEndsOnlyTheClaimOfASingleOperation`, `TestRemovedDirectoryThatGuardedNothingIsFreeAtOnce`, `reports/scratch-directory-keeps-its-claim` | Deleted with the withdrawal of claims | Follows the removal. `reports/removed-directory-keeps-its-claim` is an expected failure again, and has the wider case |
| `TestClaimThatTheReplayDoesNotRepeatEndsAfterATimeout` | Follows the extended sequence | As strict |
| `TestOutageInEachStepOfAnOperation`, the shared directory's random tests, the dashboard's widths | No restart in "move Place"; hard links by default, so the seeds give other schedules; one more width | Stricter |

The remaining changes add tests, or follow a new signature or a shared helper.

## The fault checker's failures by chance (2027-01-10)

`checkOperations` accepts six more true reasons, each with evidence, `checkSlotWaits` omits quarantined hosts, and `findSavedStep` takes the incarnation at a process's start.
[fault-testing.md](fault-testing.md#failures-by-chance-and-a-review-of-the-rules-2027-01-10) has each case. No earlier case of the checker's unit tests changed, and all broken builds are caught.

## A pause between a commit and its publication

| Test | Change | Verdict |
|---|---|---|
| `reports/longer-replay-loses-mkdir-claim` | If a checkpoint has saved the `mkdir` before the pause, it omits the replay's wait and compares the files. It passed at once if that checkpoint was published, and failed if it was not yet | Its author finds it stricter: [the runs](continuous-integration.md#repetitions-of-the-tests-since-54c180b9). Not reviewed |

An independent review (model-labelled), by reading, compared these changes with the rules before them:

| Change | Verdict |
|---|---|
| Reasons of failed operations (aeb684d5) | **Looser.** A quarantine of a host that has had any fault excuses every error, and omits that host from the check of slots. For 5 s after a fault, any unreachable host or `EOF` passes. A starved move passes if others fill half of its time. 54c180b9 judged no failed operation and no wait for slots |
| `findSavedStep` (20da9f33) | As strict, unless a status arrives late and the rank makes no step between a checkpoint and a crash |
| Reading the nodes' logs by lines (bd19db0c) | Stricter |

`TestRestoreOfAnOlderBackup` required that `gang restore --finish` deletes an unknown job, which [was the cause of a loss](bug-restore-finish-deletes-job-of-new-hosts.md). It now requires that every host keeps that job, and that a removed job is deleted. An independent review (model-labelled) found it as strict.

# A deterministic CI

## Problem

CI refused four of five submissions, and their commits were lost. One run of b55ae3e in a fresh clone failed too, in three tests. With 305 scripts, a
failure rate of 0.2% for each refuses 46% of the runs, so each cause has to go, however rare. Retries and tolerances had kept the rate down, and hid
faults of the product as well.

## The failures of b55ae3e

| Failure | Cause | Fix |
|---|---|---|
| A rank moved 0.25 s after an effective throttle | The product. The move's benefit used the mean loss since the noise began, which stays significant after a cure. Load on the machine's other CPUs was then blamed for it | The loss counts from the last effective remedy. `TestEffectiveThrottleIsNotFollowedByAMove` showed it in most seeds with 2 CPUs of outside load, and in none afterwards |
| A host of another protocol version failed twice | The product. The refusal left the host's old session valid, and a report in flight made it ready again | The refusal ends the session |
| A client ignored SIGHUP | The run's own `nohup` | The tests install a handler for ignored signals, which commands do not inherit |

A wrong guess: the needless move first looked like disk noise, because the simulation moved after every throttle of a neighbor that quadruples the step time.
That move is right, since the throttle's 5% still costs the job 13%. The failure on the real cluster was not reproduced; the simulated one has the same events.

## Emulated machines

Guests hung for two reasons, both in QEMU 7.2. A CPU that runs while the kernel enumerates the PCI bus can lose its timer: 7 of 590 boots hung, and 3 of 60 against
0 of 450 in an amplified test, once the other CPUs started late. And with a thread for each CPU, one can keep a stale translation when the kernel patches its own code.
Workarounds for three such patches, a heartbeat and three attempts had not ended that: two guests of one run still stopped after booting.

| Option | Result |
|---|---|
| Start the other CPUs late, and repeat only a boot | Leaves the second cause |
| A newer QEMU | Neither Debian 12 nor conda-forge has one |
| KVM | Not tried. A build machine may lack it, so emulation has to be reliable anyway |
| Start them late, and emulate all in one thread (chosen) | No translation can race with a write. The attempts, the heartbeat and the workarounds are deleted |

| One run each, at load averages of 50 to 80 | A thread for each CPU | One thread |
|---|---|---|
| `test-qemu-zones` | 23 s | 29 s |
| `test-qemu-delegated` | 57 s | 151 s |
| `test-qemu-systemd` | | 470 s; 735 s at a load of 200 |

The guests' waits are three times as long for this reason: a job's start and first checkpoint take 130 s on an idle machine, and 120 s were allowed. That failed one run.
A guest now takes one core instead of four, so all run at once. 60 of 60 boots passed under that load. That is too few to show a rate of 1%; the argument is the construction.
An earlier series of 40 boots "failed" 38 times, because the firmware's escape codes preceded the result on its line when the command printed nothing.

## Other changes

| Dependence | Change |
|---|---|
| The 3 s failure timeout | Test clusters have 60 s, unless a test pauses a host. A killed agent is still found at once. A host failure without an injected fault fails the test, so the loop that repeated operations after one is gone |
| `sleep 4` before a model, to let the first cut pass | A gate that opens after the commit. 17 runs of the two tests passed at load averages of 50 to 200 |
| Seeds | `make` sets `RAPID_SEED` |
| Free huge pages | Those tests may skip on the build machine, and must run in a guest with Linux 6.12 |
| Downloads | The guests' kernels, MPICH 5, Open MPI 5 and their compilers and transports are pinned. Debian's other packages are not, because its mirrors drop old versions |
| Kernel features | `scripts/probe-machine` prints them first, and fails if a required one is missing |
| The reproducers' verdicts | Exit code 2, a timeout and an unexpected pass all fail. An open bug must fail with its own message |

## Three failures in one run on a busy machine

| Test | Cause | Fix |
|---|---|---|
| `TestOptionsAndAddressesSurvive`, in about one run of seven | The test's guest is a Go program. A new import made it collect garbage while it starts, on new threads. For their arenas glibc briefly opens a file, and it closed the socket that a restore had just put under that number. A bisection pointed at a commit that only added a file, and the runtime's poller was a wrong guess | `MALLOC_ARENA_MAX=1` in the guest |
| `TestOutputEqualsUndisturbedRun/sockets.c`, once | By reading: a child that was forked during a restore kept a pipe's temporary writer open, so a waiting reader later got `POLLHUP` | The restore holds `ForkLock` |
| `TestHostFailureRestartsOnlyItsJobs`, once | By reading: such a child kept the socket that had probed a free port | No probe |

## Failures at load averages of 100 to 300

| Test | Cause | Fix |
|---|---|---|
| `TestCampaign`, a restart without a fault | Another test removed its cluster's key between a sandbox's `stat` of that hidden file and its mount. Directories already allowed for that | So do files |
| `operator/hung-disk-holds-job` | The move off the disk took 25 s, and the requested checkpoint gave up after eight refusals | A refusal during a move is no attempt |
| `TestSignalsInterruptOnlyCallsThatWait/static` | A newly notified `munmap` was missing from the calls that the tracer restarts | Added |
| `test-qemu-topology` | `gang up` allowed a manager 30 s, whatever the failure timeout | It allows twice that timeout |
| `TestFilesKeepIdentitiesOffsetsAndLocks` | It reached its timeout while it was still advancing, at a load average of 300 | None |
| `TestOutOfBandByteSurvives`, once | TCP answers a read at the urgent mark with `EAGAIN` while a signal is pending, and the Go runtime sends `SIGURG`. A test that sends it failed 3 of 3 runs | The peek is repeated |
| `checkpoints/large-rank-survives-prestaging`, 2 of 8 runs | The schedule's first cut saved the rank, so too little was left for a requested one to be prestaged. Three attempts had hidden that | The rank allocates after that cut; 20 of 20 |

## A hang of `test/outbound` and a missed defect

CI refused f933ef9f after `test/outbound` had reached its timeout of 30 minutes, with no stack kept, and after a broken build had passed.

Two amplifiers found the causes. One runs 6 to 8 copies of a test on 4 CPUs of a busy machine. The other is an overlay that puts a delay before each lock, `select` and `close`, and at the
start of each goroutine and each function with a context: 1,861 sites, of which a random 4% sleep for up to 150 ms, drawn anew every 3 s.

| Failure | Cause | Fix | Before | After |
|---|---|---|---|---|
| The last message of a failing job never arrived, and the test waited without a deadline | The product. The job directory counted a snapshot as publishable once it was written. The rank's exit then aborted that cut, and no other was demanded | The host tells the directory of each cut that has not committed | 3 of 37 under contention | 0 of 32 |
| The same | The product. A rank's exit was published before the VM counted as exited, and a `Stop` in between discarded its unsent bytes | One lock covers both | 1 of 30 with random delays; 6 of 6 with 400 ms at that line | 0 of 12 with the 400 ms |
| The same in a VM of several ranks, found by reading | The product. The VM outlives its failed rank, so the kill discarded all unsent bytes | The relays go on, and reset the connections that only the kill closes | 2 of 2 | 0 of 60 with random delays |
| "direct writes store zeros" was not caught | The test. If the stream to the replica lacked a batch, the broken build read its own zeros, aborted the cut and restarted from the input. The scenario ignored the failed request, so the power loss found no checkpoint | A scenario waits for a confirmed checkpoint | 3 of 20 under contention | 0 of 8 under contention; 0 of 66 with three copies on 4 CPUs |
| The unmodified build "restarted with no fault" after a power loss | The test. The fault ended before the nodes were started, and their start and an election had to fit into the 5 s that are allowed for detection. The campaign had the same two faults | Such a fault lasts until a leader has all hosts | 1 of 6, at a load average of 345 | 0 of 10 |

Wrong guesses for the missed defect were a job that ends before its fault, and a save of the urgent class, which uses no direct writes. The first was possible for every scenario, however.
So were a periodic cut just before a restart, a hold during the 300 ms in which the directory had to change, a disk that was filled only after the cut, and a 600 ms timeout that missed an 800 ms pause.
The job now waits at gates, at known steps and with messages in flight, and each scenario waits for the event that it needs.

The other broken builds needed no change. Those of the simulation are now judged by exactly the first five failed schedules, and all 32 were caught. The three of `vm/memory` were caught in 174 of 174
runs, and the three of `jobfs` in 7 of 7. With the random delays, `test/launch`, `steps`, `operations`, `isolation`, `compatibility` and `programs` passed their one or two runs.

Tests do not survive a launch of thousands of ranks on the same machine, even on other CPUs. Those ranks queue for the kernel's global `rtnl` lock and use up its process IDs, so that the start of any VM or MPI
program takes 45 s or fails. `TestCampaign` once exceeded its 90 s for a recovery at a load average of 546, with freezes of 15 s on all hosts at once. That was probably the same, but no stacks were taken.

Each wait of `testcluster` has a deadline of 10 minutes, which `GANG_TEST_WAIT_TIMEOUT` shortens. A failed test prints the unfinished jobs, the last events and the end of each log, and after a
timeout it keeps the nodes' stacks. A cluster also reports 30 s before its package's timeout, which covers all other waits.

## A job that is moved without end

`TestMPI/mpich/moved_from_start_to_exit` failed once, after 276 s, with "no source of host files is set", while other work had the machine at a load of several hundred. It usually takes 1 s and 10 moves.
The message means that the test ran out of descriptors: it keeps about 22 for each move, and a limit of 900 reproduces it. So the job had not ended after about 900 moves, with at most 38 ms between two.
It was probably starved, since the other cases of that test took ten times as long too. A hang is not excluded; 120 runs under contention took at most 33 moves.
The time between two moves now grows after 100 of them. A starved job then ends, and a hung one still fails the test.

## What was still left to chance

A review (model-labelled) listed the tests whose result still depended on timing. [changed-tests.md](changed-tests.md#events-instead-of-time-limits-and-repeated-attempts) has each replacement.
The runs below shared 4 CPUs among five copies, at load averages of 130 to 540.

| Test | Finding |
|---|---|
| `checkpoints/moved-files-need-source` | It failed 3 of 13 runs in its set-up, and none for its single attempt. It assumed a placement, but the source had the coordinator or every host had a copy, probably because placement follows the hosts' noise. 20 of 20 since |
| `checkpoints/crash-in-save-blocks-checkpoints` | A first version waited for a new segment file, but a save appends to existing ones. The victim now stops at an `open` once its store has grown |
| `TestMPI`, from start to exit | With CPU time as the unit, 48 runs needed at most 21 interruptions. That fits starvation as the cause of the run with 900 moves, and does not prove it |

**The simulation's broken builds** keep their random schedules. A scripted scenario for each would show only that the scenario catches the defect, and not that the campaign does. Their result is fixed for a commit, and
the margins make it unlikely that another random stream changes it. The rarest of the 19 defects fails one schedule in 600, of 40,000. For 17, every failure counted had the expected violation. "Never repair" had another in 1 of 16,
and "cut before the previous save has stopped" in 5 of 20, so about one stream in 1,000 has none of the expected kind among its first five.

**A stalled disk fails everything.** In one full run, other work blocked `fsync` on the shared disk for minutes. About 50 tests failed within that time: etcd's requests timed out, so the manager gave up its leadership, and jobs that
had succeeded could not deliver their output. `TestCampaign` and `TestFilesKeepIdentitiesOffsetsAndLocks` were among them, so this may also explain their earlier single failures. `/proc/pressure/io` tells this case from a bug, and a
`TMPDIR` in memory avoids it.

**Fixed sleeps** remain in about 45 reproducers. Most of those that were read are the trigger, or give the bug time to act where the fixed product has no event. A slow machine can make such a script miss its bug.

## Repetitions of the tests since 54c180b9

The scripts shared 4 CPUs, 9 to 16 at a time, at load averages of 65 to 345. An expected failure had to print its own message. A third of the runs had a `DEBUG` trap that sleeps for up to 2.5 s before 3 of 8 top-level
commands. It shows a race with the product's timers, which contention alone hides, because it slows both sides.

| Scripts that CI runs | Runs | For each script | Wrong results |
|---|---|---|---|
| The 97 that changed up to f3c16c23 | 1,014 | 4 to 19, and 4 to 6 for the 22 that take over 16 s | 0 |
| The 47 that changed from then to 859dfc6a, each on the newest commit | 1,183 | 22 to 46 | 0 |

So few runs cannot exclude a rate of 1% for one script, so the scripts were also read, and suspected races were forced:

| Script | Suspicion | Result |
|---|---|---|
| `reports/longer-replay-loses-mkdir-claim` | The pause falls between an early checkpoint's commit and its publication, which were 130 ms apart. The replay then never waits | It failed 2 of 2 runs with a pause at the commit, and 0 of 3 since it tests the checkpoint's ID. It still fails with 54c180b9 |
| `reports/replay-loses-claims-beyond-64`, `reports/reused-temporary-name-fails-rename` | The same pause | Each passed 2 of 2 |
| `clients/second-host-without-space-loses-output` | The store frees 372 KiB 38 ms after the commit, possibly after the disk was filled | A wrong guess: the store's reserve of 1.25 MiB exceeds that. Freeing 800 KiB changed nothing |
| `directory/mkdir-finds-removed-directory` | It needs the bug in one of 12 rounds | 43 of 72 rounds showed it, so about one run in 50,000 passes unexpectedly if the rounds are independent. Unchanged |

**Two cores.** Each package passed once on 2 CPUs at f3c16c23, with no unexpected skip, mostly beside other tests on them. `test/e2e` had them to itself and took 780 s; it skips two noise tests that need four CPUs.
`test/fault` ran at 2be49542 in three parts, in 620 s, and **`TestOutages` did not run**. The leader, the coordinator, the manager and `daemon` passed again at 9e3b4a51. The other packages' later changes,
the broken builds, the emulated machines and the scripts had no run on two cores.

**The race detector.** The Go tests that were added up to fc244891, except those of `test/fault`, passed 20 runs each on 2 or 4 shared CPUs. The leader's had only 4 to 12, for lack of time.

# Testing the promises on real processes

## How to see lost work from outside

The product reports its own work at risk, which proves nothing. Files and stdout roll back with a cut, so they cannot show what was lost.

| Option | Result |
|---|---|
| Timestamps on stderr, read from the live stream | Not built. The stream withholds unconfirmed output, which is exactly the lost part |
| A side channel out of the VM | Not built. It needs a hole in the sandbox, and its state would have to be saved |
| The step number in the process name, read from `/proc` every 10 ms | Chosen. A restore brings back the name, so the first sample of a new process is the step at which it resumed |

## How to crash at an exact step

| Option | Result |
|---|---|
| Failpoints behind a build tag | Not built. The tested executable would not be the shipped one |
| Tail the debug log, then kill | Not built. Freeze and Capture take 1 to 2 ms, so the kill would land a step or two later |
| The log is a FUSE file that the test serves | Chosen. The node's write returns only after the kill |

go-fuse opens `/dev/fuse` without `O_CLOEXEC`. Nodes inherited it, and when the test was killed they waited forever for their own log writes.

Power loss is `EXT4_IOC_SHUTDOWN` without a flush, on a loop device. The build without `fdatasync` loses its checkpoint under it.

## Defects found in the product

| Symptom | Cause | Fix |
|---|---|---|
| A restarted agent could not bind its stream port for a minute | Leaving `TCP_REPAIR` clears `SO_REUSEADDR` | Set it again. The end-to-end tests found it at the same time |
| Jobs with intervals of 1 to 3 s restarted, or failed, with "cannot checkpoint a netlink socket" | `MPI_Init` lists the interfaces a dozen times. On a busy machine one query waited 2.2 s for the rtnl lock, the hold stopped the rank there, and its slack of 8 x 4 ms never got it out | A freeze waits up to 3 s for the socket to close |
| After that fix, rollbacks of up to 3.1 intervals | The fix counted the agent's own `sock_diag` socket, so the second freeze of every VM was 3 s late. Its regression test passed; the P2 check failed in 13 of 30 rounds | Leave that socket out |
| A job never ran again after a power loss or partition during a migration (2 of 30 rounds) | The destination's sandbox waited for the dead file server. Only members were abandoned at the end of an incarnation, and an arriving rank is not one. The next incarnation waited for it | Every rank is abandoned when its incarnation's context ends |
| Two commits were lost, and a job failed with no intact copy | One manager was down, and a second returned with an old disk. It panicked in Raft, restarted, and was elected by the first while the third was restarting | [manager-membership.md](manager-membership.md) |
| A new job restarted 7 s after its host had returned from a power loss | The pooled connection predated the loss, and failed at first use. Seen on separate machines only | Repeat a fenced command once |
| `gang run` was refused with "available hosts: 0" | The leader was paused, and agents take 3 s to leave it, but the new leader waited 1 s | The client repeats the request while hosts are unaccounted for |
| An agent panicked in a cut or migration, twice in 864 faults | With the first buffer of a send queue partly acknowledged, `MSG_PEEK` can return the length of the whole queue instead of `EFAULT` | Read again with more room |
| A restore after a pause or partition took 2 to 3 s instead of 0.4 s | Each image waited 1 s for its silent holder, and the directory and logs are opened one after the other | The leader marks suspects, whose copies are read last |

The old-disk case came from a defect of the test: it took a manager that it had just killed for running, and began the next fault.

[recovery-time.md](recovery-time.md) has the defects that only cost time.

## Mistakes in the checks

- `mpirun` interleaves ranks' output within lines, so the first reference was wrong. It now uses one file for each rank.
- Twice, P1 was reported broken for a checkpoint that was requested before a restart and cut after it. A client's status can lag by
  seconds behind a paused leader, so the checker now takes the incarnation from the reply.
- A crash of a migration's source just after the commit restarts the job, although the status no longer names that host. Its sockets are
  still in use, so the checker counts it for one more second.
- In the last 1,092 faults, two restarts were reported as having no cause. In seed 1065 the client watched a paused leader and missed
  a migration to the host that then crashed; the checker now also uses the hosts on which observers saw the job. In seed 1062 a full disk
  ended the incarnation, and the next began 7 s later, after the fault; a restart now dates from the end of the old incarnation. The kept
  histories were judged again. The campaign was not repeated.

## The independent check

That last change was reviewed, and the campaigns were repeated, independently of whoever wrote the product and the checker.

Both restarts had a cause. In seed 1062 two ranks were on the host with the full disk. In seed 1065 rank 0 had reached the host 20 ms
before the fault began. Dating a restart from the end of its incarnation is as strict as before. Using the observers' hosts was not: they
can see the new incarnation before the client does, so a restart without a cause passed if it placed a rank on a recently failed host.
Their evidence now ends at the first rollback since the fault (51ea000).

The first run, on 8e30e5c, had 1,164 faults inside machines and 104 on separate ones, and failed in two ways:

- All 45 rounds, the separate machines and one unmodified scenario of the broken builds exceeded the disk limit. The machines had no
  MPI, so 47 MiB of its libraries were a mount, and since 4343ff9 each image holds a copy of mounted files. Stores reached 444 MiB,
  and the median recovery from an agent's crash was 1.11 s. The second run, on 269c5a2, had the same seeds and checker, and the libraries
  in `/opt`: 80 MiB and 0.44 s. No campaign has passed with a mounted MPI.
- Seed 4034 reported that a rank resumed at step 0 after step 1 was confirmed as saved. The job had restarted from its input while a
  checkpoint request waited. The logs show the freeze 1.2 s before the new incarnation's first observed step, so step 0 was right. The
  observer's first sample of the process was step 1, which the checker took for the step at which it began. See
  [below](#the-missed-first-step).

## Why the campaign does not scale on one machine

Five clusters on six cores made no progress. Every VM creates a network namespace under the machine-wide rtnl and sysfs locks, whose
holders were waiting for a CPU: `ip link` took 1 to 25 s for everyone. Three clusters on eight otherwise idle cores inject about 0.6
faults a second, so the large campaigns ran on ten such machines.

## Netlink waits under lock contention

With the whole test suite running beside it, the default campaign reported three restarts without a fault.
Each rank had spent more than the 3 s allowance inside `MPI_Init`'s netlink calls, waiting for the
routing lock while other tests created namespaces. The hold then froze it with the socket open, where it
could not be saved. A longer allowance would have weakened P2, so time in an uninterruptible wait no
longer counts toward it: the rank does no work then.

## The missed first step

The checker needs a lower bound on the step at which a process began, and the observer's first sample is only an upper bound.

| Option | Result |
|---|---|
| Assume step 0 after a start from the input | Not built. A restored process can be missed in the same way |
| The program publishes the step at which its process began | Not built. It would have to detect a restore, by reading `/proc` in each step |
| The observer records how long the process could have run unseen | Chosen. The bound drops by the whole steps that fit in that time, so it is unchanged while the observer is less than a step late |

## How strict the isolation check is

It used to accept a restart if the job had been on the faulty host at any time since the fault began, in any incarnation, or had it as a
migration's destination, until 5 s after the fault's end. It now takes only the hosts of the incarnation that ended, while the fault
lasted, and needs one restart for each rollback. The 75 histories that were at hand pass both versions of it.

Seed 7100 then reported a restart without a cause, as the old check would have. The input's copy on the coordinator's host had been
corrupted, and the first cut read it 5.2 s later, just as the next fault crashed the replica host. The check took corruption for a fault
that ends when its injection does. It now lasts as long as the jobs that it hit, and in return excuses only a restart that names a lost block.

A coordinator's host still counts when its ranks have left. The alternatives, for a job of 256 ranks on 32 of 1,200 hosts, with two host
crashes a night and a 10-minute interval (estimates, not measurements):

| Option | Cost |
|---|---|
| Hand the coordinator over by a cut and a restart, as a drain does | The gang is frozen for a whole save and a whole restore, 30 to 60 s, about once a night |
| Hand it over with the VMs running | Every client of the job directory would have to reconnect, with its leases, handles and locks. Not built |
| Leave it, and show it as one of the job's hosts | One more host that can fail: 2/1,200 x 5 minutes = 0.5 s a night. Chosen |

## A loss of 1.05 intervals

One round in 42 lost 42 steps of 25 ms with an interval of 1 s. It passed, so its history was deleted; such a history is now kept. In the
kept rounds of the same seeds, none of 6,491 cut cycles had more than 0.95 intervals at risk, so this was no tail of the usual spread.

The hold began 24 ms before the end of that interval, after 37 or 38 steps. The test program writes a file every 4 steps, and cannot go
on without its agent then. An agent that is 0.1 s late therefore allows 42 steps and no more, which is the likeliest cause. Stopping
an agent for 0.2 s across the hold lost up to 0.975 intervals in four tries, so the figure itself was not reproduced.

| Option | Result |
|---|---|
| A second process that stops or kills the ranks at the deadline | Not built. It is starved like the agent; a kill turns a pause of 0.8 s into a rollback, and a stop is visible to the guest |
| A margin of an eighth of the interval, at most 0.2 s | Chosen. The same four tries lost at most 0.825. Intervals of 25 s and more are unaffected |

## Second review of the changed checks

Each change was reviewed by someone other than its author, for whether it is as strict as what it replaced.

| Change | Verdict |
|---|---|
| 51ea000: observers' evidence ends at the first rollback | Stricter. Its history "restore on a failed host" fails, and still does |
| 142074b, 569a504: the noise test's ranks get different CPUs | Only the set-up changed. The assertions are the same |
| a7865ce: hosts of the ended incarnation, one restart for each rollback | Stricter, with four new histories that must fail |
| a7865ce: an incarnation that never ran may end for any host's fault | Looser, and follows the rule: it loses no work, and it needs the holders of its images |
| a7865ce: P1's bound drops by the steps that the observer could have missed | Looser by whole steps only for a process that began during the request. The old bound was wrong |
| 36b8994: corruption is latent | Longer in time, narrower in cause. Seed 7100 was a double fault: both copies of a block were unreadable |
| 1697ad5: jobs that wait for a holder are left out of the recovery times | A measurement, not a check. It could hide a slow recovery, so the table gives their number |
| ef633b0: the watchdog of the job directory's tests measures silence | Stricter: it now fails the test itself |
| b66f540: two unit tests wait for their set-up to settle | The assertions are the same |
| The simulation accepts a migration's destination while its commit is unanswered | Looser than it said, and replaced (518377f) |

The simulation accepted the destination until the commit *succeeded*, so also after a refusal. Two builds showed it: one took a refusal
for a success, and one did not restart after it. Both passed 10,000 schedules, with a rank running where the ledger had no slot for it.
A refusal now ends the allowance unless the coordinator requests a restart. Random schedules caught only the first build, at seed 7772,
so a scenario forces the case. Both builds fail at its first seed.

## Programs written to break new features

The campaigns run one program, which uses little of a VM. Five more were written independently of the product. Each checks itself against
a model, and ran under random migrations, checkpoints, restarts and suspensions, about two a second. In most runs agents were
also killed or stopped, and all managers were stopped for 0.4 to 0.8 s every two seconds.

| Program | What it does |
|---|---|
| Files | Small writes, appends and truncations of shared files, verified by another rank through reads and mappings |
| Memory | `MADV_DONTNEED`, `MADV_FREE`, huge pages, `mremap`, `fork` and private file mappings, with most pages unchanged; clock reads under a timer signal |
| Messages | Wildcard receives with sequence numbers; its own TCP streams, half closed and under edge-triggered epoll; lines of 200 KB |
| Host files | Maps and opens a file that is replaced every 0.6 s by one of equal size and modification time |
| Sparse | One page in each 2 MiB of 8 GiB, under a limit of 256 MiB; short threads; CPU time must not go back |

| Finding | Outcome |
|---|---|
| A job failed for a replaced data set, was resumed, and succeeded. `gang wait` exited with 0 and left the failed run's files | The client had marked the job's output as written. The mark now includes the checkpoint (fd459a0). Found by hand: no test followed a resumed job to its files |
| A mapping gave `SIGBUS` beyond the old end of a file that another rank had extended | The kernel learns the new size only from a `stat`, and sends no request for such a page. It is now a stated limit |
| 4 of 80 migrations ended in a restart, when the mapped file was replaced between the destination's two checks of it | Left. The result was right, and the window is tens of milliseconds |
| One run under Open MPI hung, which looked like a lost message | The program's fault: a rank blocked in `accept` while its MPI library still had something to send. After a debugger had called the library's progress function, the job ended with the right output |

## A process that was paused before its first step

Seed 21022 on c0f01fa reported a loss of 1.28 intervals: rank 2 "went from step 491 back to step 389". No work was lost. Its host had been
paused just after it restored the rank at step 389. The job restarted elsewhere and reached step 491. When the host resumed 6.2 s later, the
stale process took one step, and was gone 33 ms later. The current process went on to the job's end. The checker knew
stale processes only by earlier steps, and took this one for a restore.

| Option | Result |
|---|---|
| Ignore a process if the previous one goes on after it | Not built. A stale process on a partitioned host also goes on, and would hide a real loss |
| The observer records when it first saw each process, and one that is older than the rank's current one is ignored (32dbf3f) | Rejected in review. It hid four constructed histories that must fail, such as an older process that takes over, or a migration's source that runs on |
| The same, but only for a process with a single step whose incarnation has ended | Chosen. Those four fail again. A stale process with two steps is still reported |

The kept history lacks the new field, so it still fails. With the field added from the agent's log (6.19 s), it passes and loses at most 0.80 intervals. The
builds without a hold and with a restart from the input are still caught. 1,008 faults with new seeds ran under 32dbf3f; their histories also pass the
checks before and after it.

## What the allowances hid in the final campaigns

All 147 histories were also judged without the two allowances of a7865ce. P1 needed none. Three restarts were then without a cause, all of incarnations that
never ran: two could not reach a holder of their images (seeds 21041 and 21044), and one was placed just before the whole cluster lost power (21025).

Reading the longest stalls showed what no check judges. In seeds 22025 and 23001 a job was held for 8.7 and 10.2 s, until a host that it did not run on
returned. Another holder had been destroyed a second earlier. The log of 22025 shows the first cut after that restart waiting in the save on the
coordinator's host, which reads the image of host files from the holders that it knew at the restart, without the repaired copy. The read gives up after
30 s and saves the files again. It costs only time and takes two faults, so it was left; a shorter timeout for this read would end it.

## Closing the checker's holes

A review found histories that broke a promise and passed. Each is now a case of `TestCheck`. The changes were made independently of the product's code.

| Hole | Rule now |
|---|---|
| The two-holder check was off for 5 s after any fault, and faults come every 4.5 s. It also skipped the input, and later statuses of a checkpoint | Each image has two holders in its first status, with no exception. Later it may lack a holder only if a fault wiped or corrupted that very host after the commit |
| P2 counted nominal steps, so 12 steps of 3 s passed an interval of 10 s | The observer measures each step's running time. The nominal time remains as a second lower bound |
| a7865ce: an incarnation that never ran could end for any host's fault | The host must hold one of its images, and the job must have run on it during the fault. The second condition is the rule before a7865ce, so neither version accepts less. A fault of all hosts hits even a placement that the client missed |
| a7865ce: P1's bound dropped by the steps that the observer could have missed | Removed; the history "missed first step" fails again. The observer instead knows that a process which still has its program's name is at step 0 |

The options for P2:

| Option | Result |
|---|---|
| Wall time between the steps, as `bench/scale` has it | Not built. A hold of 4 s that ends with the commit of an earlier cut lies inside the lost steps, and is no work |
| The product's own work at risk | Not built. It is the thing under test |
| The process's state in `/proc/PID/stat`, every 10 ms | Chosen. The time between two samples counts if neither shows a stop or an uninterruptible wait, and no fault has paused the host. A gap counts for at most 50 ms, so a starved observer underestimates |

**Review of 4951c38.** The exemption cannot hide lost work by itself: it drops one step of a process that takes no other, and the next process is still
compared with the steps that the rank had reached. But it did not ask why the process was alive. One that a healthy host failed to kill passed, and so
could one of the current incarnation while the client's status lagged. The process's host must now have a fault at the moment when its replacement began.

Left as it is: the report's recovery times omit jobs whose reason says that they wait for slots or a holder. The API has no type for that, and
a new wording would only add those jobs to the times.

**Limited links** are a condition of whole rounds, not a kind of fault, because a new kind would change the sequence of every seed.

## What CI did not prove

Any skip passed, and two skips depended on the product: `internal/host/zone` skipped when it reported a mechanism as not in force, and the throttle test when
no throttle happened. The first now asks the kernel, and the second measures an idle-priority process of its own before the cluster starts.

`test/qemu` hung in 2 of 13 boots on a loaded machine. A backtrace showed one CPU looping in the breakpoint handler, just as the kernel patched a static
key in the timer code. That fits a stale translation in QEMU 7.2's multi-threaded emulation. Booting on one CPU and starting the others afterward
failed: on a loaded machine the unit that started them failed, and 24 further boots of each kind showed no difference. A boot that has not reached its check after 60 s is now repeated.

## Campaigns under the stricter checker

All ran on one machine of 32 CPUs, eight clusters at once, beside other work (load averages of 40 to 180). A quarter of the rounds had limited links.

| Commit | Seeds | Faults | Jobs | Rollbacks | Most intervals lost | Violations |
|---|---|---|---|---|---|---|
| 31b3b2c | 31000 to 31007 | 96 | 88 | 97 | 0.86 | 0 |
| b9bbad5 | 32000 to 32015 | 512 | 413 | 610 | 0.89 | 0 |
| f9b9fd7 | 33000 to 33007 | 256 | 227 | 275 | 0.88 | 0 |
| f8a24f8 | 34000 to 34015 | 512 | 415 | 556 | 0.90 | 0 |

So the holes hid no defect that these campaigns reach. `TestCrashOnLimitedLinks` at first counted delayed packets
at the receivers, where a sender of the same rate causes none. Once, at a load average of 135, its job had no ranks when the checkpoint request returned. That history
was lost, so it is not known whether the job had ended or restarted.

Running the broken builds showed what matching their patches could not. After a job stopped dropping output that it could not save, the build that blames the program
for a peer's crash hung instead, and the liveness check hid the result check. Its patch is now narrower.

The earlier figures, under the old checker on 269c5a2: 1,092 faults of all kinds lost at most 1.05 nominal intervals, 216 crashes at a step 0.80, and 240 faults under `-light` 0.86.

## Review of the tests that changed since the first release

Every hunk that removes a line from an existing test or from the checker was read independently of the change. The rest only add cases or rename.

| Test | Change | Verdict |
|---|---|---|
| `batch`: `TestFinishedJobKeepsOnlyItsLog...` | Split into a saved and an unsaved job | Looser: the saved job no longer checked its unfinished last line or its scratch directory. Both are back |
| `programs`: `TestOpenMPI5WithoutGuestLibraryFails` | Sets `GANG_RANK_COUNT=0` | Looser: the command that a user would type was no longer run. Both run now |
| `joblog`: `TestPrinterSkipsDifferentReplayByLines` | Removed | It required the loss of a line. `printer_test.go` has its input, with exact output |
| `jobspec`: `TestEnvironmentHasOnlyDefault...`; `run.txtar` | Variables are inherited, and a closed pipe does not cancel | Intended. The new tests compare the whole environment, keep both error cases, and require that no report shows a value |
| `vnet`: an unread datagram refuses a cut | Removed | It required the endless retry. `TestUnreadDatagramsAndRefusalSurvive` requires the datagrams |
| `driver`: a signal is not repeated | It is repeated | Intended: hosts count signals, and a cluster test requires one delivery |
| `jobfs`: `TestFailureBlocksRequestsUntilDisconnect` | One report for a storage error | As strict: it also forbids a further report |
| `leader`: transitions, upload timeout, `TestBatchJobs` | Canceled jobs resume; a lease replaces 6 hours; three hosts | As strict: a succeeded job still cannot change, and a batch job's output needs a second host |
| `state`: `TestOutdatedLogIsNotUsedAgain` | Raft itself panics, in a child process | Stricter |
| `zone`, `e2e`: skips | Decided without the product | Stricter |
| `coordinator` scenarios | Causes added; a cut precedes `Stop` | As strict: each still compares all effects |
| `fault`: `TestCheck` | "missed first step" must fail; "older paused process" has a longer fault | Stricter: its former history is now a case that must fail |
| `fault`, `simulation`: broken builds | New substitutions | As strict. "Commit with one replica" must now break P1 itself |
| `simulation`: `checkResult` | Accepts a time limit | As strict: only for a job that was given one, which must keep its cut. It is then resumed to the right result |

## Three VMs on two slots

One round reported this while a shared VM's restore failed on a full disk. The observer reads a VM's main PID through the root of its init, which an exiting
init has dropped. It then assumed the default PID, and counted the main process and both ranks. `TestObserverCountsSlots` holds a real sandbox in that state:
the observer before 7d5bc49 counts 3. The round's history is gone, so this shows that the observer could produce the report, not that it did.
`Rank.Close` frees the slots only after the VM is reaped, also after a failed restore.

The observer still counts a killed VM until it is reaped, if it saw the VM before its init exited. It lists the processes every 60 ms.

## Repeating `TestOutages`

All runs used c643228, up to 14 tests at once on 8 shared CPUs. Of 18 runs, 17 passed: 7 of 7 at a load average of about 150, and 10 of 11, with the two changes
below, while it rose to 570. In the first seven, the next step came at most 1.1 s after an outage (limit: 30 s), and a wait of 20 s ended after 20.0 to 20.8 s (limit: 15 s).

The failure followed the eight outages. A migration's source was silent for over 12 s in the step Place, apparently in a write to its log, which the starved test
serves. The job restarted from its first checkpoint, and its output was right. That is the documented limit between a migration's commit and the placement. The test is unchanged there.

The job has about 35 s of steps left after the last outage, which slow injections can use up. A variant of the test injected each fault just before the job's last step.

| Finding | Change |
|---|---|
| A job that completed while its coordinator had no managers was reported as stalled | A stall counts unless the job then ends without another step. The fault is repeated on the next job |
| From reading: the job's successor has no work at risk, but the checker requires the same wait of it | No job is submitted during an outage |

The variant with the short outages timed out after two of its five faults, when a submission took 47 s at the highest load. It was not repeated.

## The campaign after the work on a save's tail

`-seed 4101 -rounds 2 -limited-rounds 2 -file-rounds 1`, three rounds at once on 8 CPUs of a machine that a full test run also used.

| Commit | Faults | Violations | Jobs that succeeded | Rollbacks | Most intervals lost | Largest store |
|---|---|---|---|---|---|---|
| 9181cf57, beside a benchmark of 32 hosts on the same CPUs | 90 | **3**, all with seed 4102 | 141 | 114 | 0.89 | 108 MiB |
| 53231f55, seed 4102 alone | 18 | 0 | 24 | 19 | 0.39 | 84 MiB |
| 53231f55 | 90 | 0 | 108 | 126 | 0.89 | 109 MiB |

Two violations were jobs that succeeded although no observer saw them run. The manager's log has them running from 52.6 to 55.0 s and from 67.6 to 70.3 s. The history has no record of any kind from 49.8 to 57.9 s and from 69.0 to 71.2 s.
The third was a restart with no fault, dated 71.2 s. The log has it at 66.2 s, 0.2 s after the crash of that host, within the injected fault. No status of any job was recorded from 64.1 to 71.2 s.

So the test's observers stalled, and the jobs did what was promised. The next section has the cause.

## Stalled observers

The nodes wait for each of their log writes, which the test's process serves, and they went on logging. So that process was scheduled. Five observers and the status followers stopped together, and all that
they share is the history's mutex, which was held across a write to the machine's disk. A blocked write is thus the cause by elimination. The stall of seed 4102 itself was not reproduced.

| Change | Test |
|---|---|
| The history and the nodes' log are written from a queue in memory | `TestBlockedFileDelaysNoRecord` |
| The store is measured beside the samples, and processes are listed by time instead of at every sixth sample | None of its own |
| An observer records each gap of 0.1 s or more. A deadline that falls into one moves to 1 s after its end | `TestObserverRecordsItsGaps`, and the cases of `TestCheck` with a gap |
| A job that no observer saw passes only if gaps cover half of its steps' time. Its output is then compared, which it was not before | The same |

**A wrong first design** took all gaps out of every deadline. At a load average of 200, some observer is in a gap for 45 to 75% of the time, so a wait of 90 s passed a bound of 32 s, and 2566f39d passed the
test of the queue. A gap delays only the records within it, so only the gap at the deadline counts.

## Timers, failed operations and waits for slots

Independent tests (model-labelled) found bugs in 2566f39d that no check of the campaign could see.

| Check | Rule |
|---|---|
| Time limit | The time from the submission to the stop, less each silence after its first 5 s, is an upper bound on the running time, and must reach the limit. It needs no observer. The steps' nominal time is a lower bound, and may exceed the limit by 15 s |
| Grace period | After SIGTERM each rank writes a file for 4 s, which must be whole in the output |
| Failed operations | The error selects the evidence: the job's end, a suspension, a restart, no free destination, or another migration. Any other error needs a fault, a restart, or gaps of 0.5 s during the request |
| Waits for slots | At most 30 s while the job, and each job that may go first, fits on the hosts without a fault. A job that has lost a host also has a claim on the slots of jobs that started during its wait |

The last two apply to every round. `TestOutageStopsTheTimers` and `TestQueueDoesNotOvertakeAWaitingJob` reach the cases, on three hosts with the default timeouts. An attempt whose job ends too early is repeated.

All runs used 4 CPUs, with up to nine clusters at once, on a machine at load averages of 130 to 420.

| Executable | Test | Result |
|---|---|---|
| 2566f39d | `TestOutageStopsTheTimers` | **Fails**, 2 of 2: the three files have 2 of 110 bytes, and the job was stopped after at most 8.1 and 9.3 of its 18 s |
| 2566f39d | `TestQueueDoesNotOvertakeAWaitingJob` | **Fails**, 2 of 2: the job waited beyond 32 s although slots existed. The first history was judged again after the correction of the gaps |
| 9b4aaab1 | The whole package | Passes: 60 faults in its campaigns and these tests, and 273 failed operations, each with its reason |
| 9b4aaab1 | Both tests | Pass, 20 of 20 each. The broken builds ran beside them, and all were caught |
| bfc160bb | Both tests, seed 4102, and the audit's round with default timeouts | Pass: 2, 18 and 28 faults, and 190 failed operations |
| bfc160bb | The audit's round "scripts", seed 4303 | **Failed once**, and passed once. It also passed with 54c180b9 |

In the failed round a script made no step for 90 s. The random operations moved it without a break, and each move took up to 60 s, with blackouts of 3 to 21 s, while other clusters and a build shared its CPUs.
Beside one other cluster, the median blackout was 0.48 s, and 0.37 s with 54c180b9. So the load is the probable cause, which is not proven.

An earlier campaign reported three refused migrations, whose wording the checker lacked. Their destinations were full.
The two tests take about 67 and 45 s under that load, of which the first sleeps for 33. Beside the package's other tests on 4 CPUs, that should add about 30 s.

Still not judged:

- Any fault excuses a refused migration, and an error of an unknown kind, until the cluster has recovered. So do gaps, which a loaded machine always has.
- A queued job's wait is not bounded during a fault, under limits, or on 20 hosts or more.
- A restart may still come 5 s after its fault, and a checkpoint request across a restart keeps its exemption: the client cannot know when its request reached a leader.
- In CI, the default timeouts meet 13 kinds of faults, the outages and these two tests. The audit's round "campaign with default timeouts" has all 30, and CI has no time for it.

## Failures by chance, and a review of the rules (2027-01-10)

CI failed once at seed 2: a migration's pre-copy found that its rank had just exited at the job's end. The error was true, and the checker knew the job's end only by other words.
The product is unchanged there: a wait for the exit's report could block on a process whose main thread alone has exited, and the move would gain nothing.

A reader who wrote none of the rules (model-labelled) compared them with each path on which the product fails a request, and ran up to 11 clusters on 6 CPUs.
A list of the failed operations that only a nearby, unrelated restart or full cluster had excused found more than the failed rounds did.

| Case | Seen | Now |
|---|---|---|
| "The VM has exited" at the job's end | CI, and 2 of 124 short jobs under frequent moves | Needs the job's end, a fault or a restart |
| A slow link is quarantined 0.6 s after the recovery, for 28 s | Failed `TestCampaignWithDefaults` at seed 1 | The history records quarantines. One of a host that has had a fault counts until the next recovery, also for waits for slots |
| A host is listed as ready while it replaces its session, or a connection to it is in its back-off | 5 times, up to 0.5 s after the recovery, excused by chance | For as long as the fault may cause a restart, an error of a connection is accepted, and the fault's hosts have no free slots |
| "Rank N is already on HOST", after another request's move | 3 times, excused by chance. The rule had only the leader's wording | Needs another migration |
| A request times out behind the job's other migrations, which have no order | With three times the operations | Needs other migrations for most of its time, and one that succeeded |
| "The job is ending" for ranks that a fault has failed | By reading | Needs the job's end or a restart |
| An ended incarnation's process makes a step after the next status, and a checkpoint seems to have saved it | A false P1 at seed 8. The rule is older than 54c180b9 | A step belongs to the incarnation in which its process began |
| A daemon whose log has stalled writes several records at once, and the harness parsed none of them | A panic at the first fault of seed 1, for lack of a known leader | The harness reads lines |
| Two faults of the product | 1 and 2 rounds | [A paused leader](bug-paused-leader-stops-cluster.md), [a commit during a move](bug-commit-fails-move-of-files.md) |

The third case is a time window, because no client sees a connection's back-off. So are the 5 s on either side of a refusal in which a restart, the job's end or a full cluster counts.
The rules for time limits and grace periods needed no change: the upper bound exceeded the limit by 6.2 to 8.6 s in five runs.

Against 54c180b9, which judged no failed operation, the checker is looser in three ways. A deadline that falls into an observer's gap moves to 1 s after its end. A job that no observer saw passes if gaps
cover half of its steps' time, and its output is still compared. A process whose incarnation's status arrives late counts as the older one's, which matters only if it makes no step between a checkpoint's reply and a rollback.

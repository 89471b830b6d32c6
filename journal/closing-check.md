# Closing check

This is an independent test (model-labelled) of commit c8a12cb9, and [a repetition](#repetition-on-e4c09c69) on e4c09c69, the last change of the product but for one help text. The testers wrote none of it.

**The check is not clean.** Both runs found that [locks exclude nothing after 10 s without a leader](bug-leaderless-lock-repeats-id.md), and both met the known loss of a stopping job's output (K3). The other flagged lines are faults of the checkers.

## Method

Each campaign ran the unchanged executable as 3 managers and 6 hosts, at the default timeouts, each host with its own network namespace and ext4 file system.
Clients used the command line. Their requests, the answers and the faults were recorded and checked.

| Load | Contents |
|---|---|
| MPI jobs | Rings of 1 to 6 ranks that verify messages, memory and files, with random checkpoints, moves, suspensions, signals, `gang put`, cancellations and restarts |
| Slurm workflows | 12 to 14 jobs: two arrays, one with `%N`; `afterok`, `afterany`, `afternotok` and `aftercorr`; an unmet dependency; `sbatch` inside a job; a shared append-only file; a counter under `flock` |
| Batch chains | Two jobs with `--after`, with and without `--requeue` and `--publish` |

Each line of a workflow has its run's random nonce and real time, so a repeated run differs. A reader polled the shared directories about every 150 ms.

The checker can fail: runs with damaged files, logs, accounting rows and step samples were flagged for lost work, duplicates, order, array limits, publication, signals and counters. A run without damage or faults was not flagged.
The checks of failed requests, stops, restart causes, batch failures and the ledger were not tested that way.

## Runs

| Run | Seeds | Faults | Jobs | Requests |
|---|---|---|---|---|
| 13 campaigns | 23001 (420 s of faults); 23011 to 23016 and 23021 to 23026 (160 s each) | 324 of 21 kinds | 52 MPI jobs, 701 Slurm jobs in 53 workflows, 252 batch jobs | 3,515 without polls, of which 223 failed or were interrupted |
| `make audit`, all ten rounds, with `-audit 80s` instead of 2 min | 62206000 plus the round's index; the three large rounds ran separately and did not print theirs | 123 | 156 succeeded; 106 rollbacks lost at most 0.89 intervals | Not totaled |

The campaigns' faults were 103 drains, 70 faults of managers, 55 partitions, 21 pauses, 20 kills of all nodes at once, 16 crashes, 15 stops, 19 disk faults and 5 others.

The campaigns were shorter than planned. A mistake in the start script gave six campaigns one seed, and five exited at once. The other twelve then ran side by side on 24 overloaded CPUs.
Seeds 23011 and 23021 were stopped at the deadline with no flagged line, before their final checks. Two MPI jobs of 23021 were still running and checkpointing, and are not judged.

## Flagged events

| Seed | Event | Verdict and evidence |
|---|---|---|
| 23015 | An update under `flock` was lost: the counter was 4 after 7 increments. One array task was `FAILED`, and its dependents were canceled (six flagged lines) | **A documented limit, which the README's known issues lack.** The task's host could not reach the managers for 20 s. Its script ended about 10 s after it reached the lock, while the holder's change was still unpublished. That matches [publication.md](../docs/publication.md): "After 10 s without a leader, all operations proceed without a claim". One host's partition suffices, while other hosts have a leader. The conflict was reported, and the value 5 kept as `counter.replaced`. Seen once; the cause is inferred from the times |
| 23013 | A job that was canceled while a rank's disk returned `EIO` ended with the output of its last checkpoint, and no restart files | **The known issue "a stop is not saved" (K3)**, which the checker exempts and counts. Its saves kept failing, and then the host crashed. The reason said so, and `gang resume` gave the right output |
| 23025 | A half-written file appeared in a published directory | **A fault of the checker.** The file was open at the last checkpoint, whose publication rightly omitted it. The batch job, without `--requeue`, then failed with its host (K5), and the file arrived with the failed job's output, as documented. Its marker never appeared |
| 62206006 | The audit's round "maintenance" **failed**: a migration was refused for lack of slots | **A fault of the audit's checker, not fixed.** `countFreeSlots` omits the jobs of `startRequeueingJobs`, one of which ran on host-3. The audit's own observer counted 2 VMs in 2 slots on every host, so the refusal was right. Only `TestAudit` starts those jobs. The other nine rounds passed |

No check was loosened, and no flagged run was repeated.

## Promises

| Checked | How |
|---|---|
| Results, files and logs equal an undisturbed run; each message once and in order | The programs' own checks; each step once |
| At most one interval is lost; a confirmed checkpoint or suspension is not undone; restarts have a cause | 950 sampled steps, 24 confirmed requests and 83 restarts |
| Cancellations, time limits, warnings, signals, `gang put` and outbound connections | Counts in the ranks, and the steps that a server received |
| Arrays and dependencies run once, in order and within `%N`; `COMPLETED` follows the files | 729 dependencies and 592 completions |
| Published files are whole, ordered and never rolled back; logs and appends arrive once | 3,687 markers and 890 tasks |
| A batch job fails only with its host and without `--requeue`; a successor sees its predecessor's output | 5 failures and 121 successful chains |
| Failed requests end and give a reason | The messages were also read. The four "cluster is unavailable" errors fell in losses of the quorum |
| No overcommitment; empty stores at the end | The ledger in `gang hosts` |
| Two holders of each image; VM processes against slots; limits and usage; large and wide jobs | `make audit` only |

**Not checked:** stragglers and the cost of moves, staggering, stalls, the queue's order, the length of waits, lower bounds of timers, that a failed request other than a submission has no effect,
others' changes to a live base, `mkdir` and SQLite claims, `singleton`, backup, restore and upgrade, security, users other than root, Open MPI, network file systems, separate machines and the brief's full size.

## Lead

On an earlier commit of the same hour, a save that began on a link of 16 Mbit/s held its job for 24 s after the link had recovered, beside a drain and an erased store.
In 12 trials with only the slow link, the next `gang checkpoint` took 1.3 to 2.1 s, and once 10.7 s. The cause is unknown. It cost only time.

## Repetition on e4c09c69

The product changed once more after c8a12cb9, so another independent tester (model-labelled) ran the unchanged campaigns on e4c09c69: seeds 24001 to 24006, side by side, with 200 s of faults each. `make audit` was not repeated.

They had 207 faults of 21 kinds (92 were drains), 25 MPI jobs, 85 Slurm workflows, 240 batch jobs in 120 chains, and 3,808 requests without polls, of which 352 failed or were interrupted.
**The run exited with 1: four campaigns flagged 23 lines, and 19 of them are one open bug.** Seeds 24001 and 24002 flagged none. No check was loosened.

| Seed | Flagged lines | Verdict and evidence |
|---|---|---|
| 24003 (7 lines), 24004 (6), 24005 (6) | In one workflow each: `lock counter` (2 after 4 increments, 4 after 5, 6 after 7); `each job once` (one or two tasks `FAILED`, and their dependents canceled); `result exists` for those dependents (4, 3 and 3 lines); `no extra file` (`counter.replaced`) | **A violation**: a pause may not cost a right answer. It is the event of seed 23015. Each time two managers were paused for 20 s, and tasks passed `flock` 10 s after they had reached it. [publication.md](../docs/publication.md) states that limit, but the README's known issues at e4c09c69 do not. These conflicts were reported. The other 82 counters were right |
| 24006 (2) | `whole file`, for two data files without their last line | **A fault of the checker**, as in seed 23025. Both batch jobs lacked `--requeue` and failed in a kill of all nodes (K5). The files were open at the last checkpoint, whose publication omitted them, and appeared about 0.1 s after the failed jobs' `output_written`. Their markers never appeared |
| 24004 (2) | `job ends`, and that job's files in the stores | **A fault of the checker's client.** It suspended a job whose time limit was used up (29 s of 15 s, with 20 s without a leader), and repeated `gang resume` without the `--time-limit` that the refusal asked for. The tester resumed it by hand with that flag, and it succeeded 4 s after the checker's deadline, so its output was not checked |

Two events were not flagged. In 24003 the client was stuck in the same way, at 25 s of 25 s; after the same manual resume, that job passed every check. The two loops account for over 220 of the failed requests.
In 24002 a canceled job whose host was cut off ended with its last checkpoint's output, and said so: the known issue K3, which the checker exempts.

**The lock's violation can be silent.** In the script `leaderless-lock-repeats-id`, two jobs each read a list's last ID and append the next under `flock`, while the only manager is paused for 16 s.
Both appended the ID 1 and were `COMPLETED`, with no conflict, in 3 of 3 runs. Without the pause, 2 of 2 runs were right. 2566f39d gives the same wrong answer even without the pause (one run).

# When and where a rank moves

## Problem

The detector and the policy had seen only recorded traces and a simulation. `bench/episodes` and `bench/night`
put them against real clusters. All runs were on a shared 32-vCPU KVM guest (AMD EPYC, Linux 6.18) with a load
average of 15 to 65, unless they say "separate machines". Runs were short and not repeated, so small differences
mean nothing.

## Destinations

| Option | Result |
|---|---|
| Avoid every host that had a straggler in the last 15 s, and take the quietest other one | 6 moves in 16 episodes with one spare host: the host that the rank had just left stayed barred although it was quiet. Nothing checked that the destination was quieter than the source |
| Avoid it for 1.5 s if the cause is CPU noise, which a host measures by itself. Refuse a destination with more than 3/4 of the source's noise | 10 moves in the same 16 episodes. The other 6 were refused: the idle spare host seemed noisy |
| The same, and one trial move when the stall is four times the cost | Chosen. Not run on the same 16 episodes. In 45 others, 3 moves followed a refusal: 2 restored the step time, and one ran into the next episode |

The refusals were a surprise. The ranks' CPUs had no run-queue delay meanwhile, so the likely cause is unpinned work of
other users, which the kernel puts on the one idle CPU and would take off it again. A spinning probe on the spare CPU
could tell the two apart. It was not tried, because it would use the agent's whole budget of 2% of a core.

Recovery first preferred a host that held the image, whatever its noise. A first fix skipped holders above 5% noise.
In a 2-minute night the rank still went to a holder with 33%, and had to move again, which cost 0.3 s of blackout
and 4 s of steps that were 50% slower. The other free host was probably above 5% too. Noise is now graded in steps of 10%.

## Timing

The ski-rental rule waits until the stall equals the cost of a move. At a 20% slowdown that is six times the cost, and a
256 MiB rank waited 16.5 s in one run, because a single slow checkpoint had raised the predicted cost. Two changes:

- One checkpoint can at most halve the bandwidth in the cost model.
- A job has a credit of 0.5% of its running time for moves that the stall has not paid for. With both, the next such
  rank (50% slower, predicted cost 0.86 s) moved 1.0 s after it was named. The rule alone would have waited 2 s. In a
  simulation in which no move ever pays, the moves cost below 1% (`TestCreditMovesEarlyButBoundsTheLoss`).

The wait of 1 s after naming stays. It costs 0.17 to 0.5 s of job time for each episode, or about 0.1% of a `night`,
and it keeps bursts of up to 1.5 s from causing a move. Any fixed wait loses to bursts that end just after it. To bound
that loss, the coordinator would have to learn whether the noise went on after the rank left. That is not built.

## Noise that passes the zones

With exclusive cores, one thread of CPU, cache or I/O load in the commodity zone did not slow the model (-1% over 5
episodes). With 3 threads of cache load, the slowdown of a model with 24 MiB was lost in the jitter. On an 8-vCPU machine, 7 threads of cache load slowed a
model that sweeps 512 MiB by 19% and by 43% (two machines), and that became the `bandwidth` scenario. Its first run, on
separate machines, had 3 episodes that slowed the job by 15% or more. They were named after 0.8, 1.7 and 1.9 s, and showed three faults:

| Fault | Change | Gain by itself |
|---|---|---|
| A third of a window holds 2 to 4 steps, so the count of calls in it is off by up to a third. Peers cancel that error, but a job on one host has none | The guest publishes the time of its last call, and pace is calls over the time between calls | Simulated, one host, 17 step times from 40 to 120 ms: named in time at 17, against 10 |
| The slowdown began up to a second after the batch job, and the baseline had accepted the job as harmless by then | The baseline does not learn for 2 s after the commodity zone becomes busy | Simulated: named, against never. The price: 38 false detections and 32 throttles in the simulated hour of abrupt imbalance, against 20 and 20. No move in either |
| The step time returned 0.45 s after the throttle, which had by then been judged useless. The next episode got no throttle for 15 s | Other than for CPU noise, a throttle is judged after 1.3 s, not 0.7 s | Not measured |

The three changes were not run on separate machines again. Under that load the memory probe read 1.1 to 1.35 times its
quiet value, which itself varied by 8%. So the threshold of 1.3 catches little, but a lower one is inside the jitter. It stays.

The I/O threshold is still not calibrated. Job files go to the page cache of the coordinator's host, and no disk load that
was tried slowed the model by other means than CPU time.

## Faults that the benchmarks found elsewhere

- The second freeze of every VM took 3 s. It waited for a netlink socket to close, which was the agent's own.
- Several times, migrations and `gang status` took up to 35 s, in two clusters at once. One candidate is the kernel's
  rtnl lock, while others created hundreds of network namespaces. In the longest case both managers lost their leadership, which
  points to etcd waiting for the machine's one disk. Neither was verified. Usually the job ran on. Once it was held for 4.7 s, because a cut cannot start
  during a migration. Twice the stall met the commit of the placement, and the job stayed frozen for 24 and 32 s.
- That one cost raised the cost model's correction 300 times, and the job never moved again, with no event to say why. One
  migration now counts as at most four times its prediction, and a move that waits for its cost is reported.
- The benchmark itself first timed an episode from its planned start. When its `gang status` was slow, the noise began
  up to 1.8 s late, and the detector was blamed.
- Those stalls left 41 of 200 episodes without noise. Of the other 159, 154 were named within 1 s, none falsely, and 97 were restored.
  The published figures are from quieter machines. A first run of the other scenarios was discarded, because other work had taken its CPUs.

## Moves that do not pay

The ski-rental rule bounds the loss of one episode by the cost of one move. That is not 1% of a job. Two cases showed it.

**A large job on jittery hosts.** 80 ranks on 80 one-core machines each lost 20 to 50% of their CPU to the network tunnel, in varying amounts. A rank moved every
5 s, in circles, at 0.4 s each, and every move was assessed as effective because that rank was no longer the slowest. In a simulation of this (5 minutes, no move can help):

| Rule | Moves | Steps, against mitigation off |
|---|---|---|
| Contention must be an outlier, and a job-wide back-off from the second move that did not raise the job's pace | 18 | 0.976 |
| Outliers, and a budget of 0.3% of the time for all moves without effect | 4 | Above 0.99 |

The back-off failed because noise often fades by itself, which made a move look effective and reset it. The two parts of each rule were not measured apart. The predicted cost
had also been 0.09 s against 0.4 s, so the fixed cost now comes from the job's own checkpoint pause.

**Bursts that end just after the move.** A rank that has left cannot tell. Watching the source afterwards would work only for CPU noise, since the other
kinds show only in a rank. Instead, when moves have been expensive, one of them waits to see whether the noise lasts. `TestBurstsThatEndRightAfterEachMoveCostLittle` has the worst case.
The price is a late move now and then. With a fixed limit, and a move every 6.5 s across machines, 3 of 18 moves waited 1.2 to 2.3 s. The limit now grows with each proof.

## Other timing

- Naming is 0.25 s earlier than before, so the wait before a move rose from 1 to 1.2 s. A move also needs a loss in the newest sample, so a burst that has just ended moves nothing.
- After a refused destination, the trial move waited for the 1 s retry although it was justified at once. On a 4-CPU cluster that made 8 of 18 recoveries take 3 s instead of 2 s.
- The cost model divided the copy rate by the share of the CPU that the rank had left. But the agent outranks the noise: a move from a 93% starved rank was predicted at 2.7 s and took 0.33 s.
  Only noise other than run-queue delay now counts.

## Restart

By prediction alone a restart was hardly ever chosen, while a migration from a crawling source had an hour to finish. To see it, the source's agent was stopped for 0.45 s of every 0.46 s, and nine busy
loops ran on the CPU of a 400 MiB rank. The pre-copy took 12 s and the blackout another 12 s. With the rule that counts the stall and the expected blackout against a restart, the same set-up
restarted the job on another host 18 s into the migration, lost 8.2 s of work and ran again 1.5 s later (predicted: 12.9 s in all). One run each.

That rule was too eager. With 256 ranks on one-core machines it restarted a job 0.1 to 2 s into a pre-copy of 3.5 s: it counted the 18 s for which the migration had waited for a cut, took the
stall during that cut off the work at risk, and assumed 3 s for a restart that takes 6 to 9 s. The clock now starts with the pre-copy, only the stall since then is taken off, the fixed
cost grows with the hosts, and a restart must be twice as cheap. The crawling source above still got its restart, 12 s into the migration, and ran again 0.9 s later.

## Not done

A migration still waits for a cut that is being saved. Aborting the cut would rarely help, because cuts start just in time and the job would then be held. Running both at once needs an image
that two operations share.

# The ladder of remedies

The sections above are about the policy of 31b3b2c. This one replaced it in 32d92cb.

## Problem

A rank of 8 GiB was named in 1 s and freed after 167 s, with five idle cores beside it. Of 14 moves of memory-bound jobs, 3 helped. The policy had three
budgets, four back-offs and trial moves, and it judged a rank, not the job.

## What the recordings showed

Three runs of `night` with mitigation off were recorded on separate virtual machines of 8 cores: **A**, `small` with one episode of each kind (288 s);
**B**, 4 ranks of 512 MiB (112 s); **C**, `small` with 1 ms of arithmetic in a step and no noise (its first 437 s).

- The job's pace wandered between 680 and 990 calls a second in A's quiet times. The old detector named 35, 25 and 78 stragglers in the whole runs.
- Two threads of cache or memory load on the CPUs without ranks cost A up to 15%, and the old detector named no rank for the outside ones.
- A save took 0.3 CPUs more on each host and cut the pace to a tenth. To a test of the pace, that looks exactly like such a neighbor.

So the detector now records the pace, in one series for the times with a transfer and one for the others. Each remedy is judged by it.

## Throttles

| Option | Result |
|---|---|
| Cut the whole zone to 2% for 4 to 64 s (the old policy) | In the model below, batch jobs got 59% |
| Cut one job to 5%, and stay there | 74%, with 34 moves |
| Then correct its share by half of the error in each period | Chosen: 81%, with 24 moves |
| Take the pace of one period at 5% as the controller's reference | One sample was 4% low, and the simulated job then lost 7% instead of 3%. The reference now moves a quarter of the way |
| Only the proportional step | After the harm had ended, a strong neighbor needed about 30 s to get its share back. A period without loss now raises it by at least 30% |

An ineffective throttle removes the evidence of its own episode, which then ended, and the next neighbor waited for a new detection. The episode now lasts as long as a trial.

## Each rule by itself

Each row removes one rule. *Traces* are the moves that would start on A, B and C if moves were free; the right answer is 1, 0, 0, or 2 for A, whose outside memory noise was
real. *Named* is the stragglers named in time in `bench/episodes/testdata`. The *model* is `fullnight --hosts 300 --jobs 10 --crashes 0 --duration 2h --episode-gap 10m` as of
32d92cb, before it charged for saves: goodput and the batch jobs' share. *Simulation* is the tests of package straggler that then fail. Saves were marked in the traces afterwards, as 8 or
12 s after each pause. The traces predate spare cores and the usage of single batch jobs, so they cannot show a re-pin or a throttle. One seed each.

| Removed | Traces | Named | Model | Simulation | Kept |
|---|---|---|---|---|---|
| Nothing | 1, 0, 0 | 69 | 0.9762, 81% | | |
| Re-pin | | | 0.9748, 81% | | Yes |
| The wait of 1.2 s before a move | 1, 0, **1** | | | Bursts move ranks | Yes |
| The pace must confirm a loss | **5, 7, 18** | | | The memory-bound hour | Yes |
| The source must be visible | 1, **1**, 0 | | | The memory-bound hour | Yes |
| CPU noise counts without a baseline | **0**, 0, 0 | | | Noise from the start stays | Yes |
| Any loss counts after a minute | | | 0.9725, 76% | A slow host is never left | Yes |
| Noise lasts at least 15 s more | | | No change; with ranks of 1 GB 0.9959 against 0.9962 | A 20% slowdown waits | Yes; 45 s gained nothing more |
| Ranks leave a throttled batch job | | | 0.9784, 77%; with ranks of 1 GB 0.9950, 83% against 0.9962, 93% | | Yes, for the batch jobs |
| The limit on the cost of moves | | | 0.9748, 84% | Bursts cost over 1% | Yes |
| The back-off after an ineffective move | | | | 80 jittery hosts lose over 1% | Yes |
| No move while most hosts are noisy | | | | Moves that cannot help | Yes |
| The newest batch job is tried first | | | | A harmless job is throttled first | Yes |
| A useless throttle makes the work normal | | | | Imbalance is throttled again and again | Yes |
| No new throttle while a share rises | | | | | **No** |
| A remedy counts as effective if another host hides its gain | | | | | **No** |
| A separate pace for transfers | **0, 1, 1** | | | Saves are noise | Yes |
| A loss must be twice the jitter | 2, 0, 0 | | | | Yes, see below |
| New load against the job's pace | | | | Noise that slows only the network stays | Yes |
| Disk queues | | **43** | | | Yes |
| Busy neighbors beside a memory-bound job | | 69, or **54** of 73 once the next three were gone | | | Yes |
| A probe that slows more than other hosts' | | **73** | | | **No** |
| Busy neighbors with a probe 8% slower | | | | | **No** |
| A busy commodity zone beside a memory-bound job | | | | | **No** |
| A busy commodity zone beside any job | | | | Once the previous one was gone, slow onsets | Yes |
| A rise in steal time | | | | A job on one host | Yes |
| Steal, or the probe, against other hosts | 1, 0, **1** without the probe | | | A host that is slow from the start | Yes |
| Output phases | | | | Output is noise | Yes |
| The regression on the memory probe | | 5 false | | Imbalance is noise | Yes |
| Outliers among 8 hosts or more | | | | 363 detections against 112 | Yes |
| The agent's own CPU time | | 68 | | | Yes |
| No comparison in the first 15 spans | | | | | Yes: the scoring starts after that time, and cannot see it |

An empty cell is no change. The jitter rule costs one true detection on these traces and prevents no false one. It stays because A's quiet pace varies by more than the 8% that
would otherwise count, whenever a harmless batch job starts, and these traces have only four such starts. That is a judgement, not a measurement.

The old budgets (credit, proof and waste), the trial moves, the back-off for each rank, the correction factor of the cost and the doubling throttles went with the rewrite, and were not
removed one by one. The old policy gives 0.9776 and 59% in the model, which had no spare core then, and 0.9958 and 88% with ranks of 1 GB.

The policy has 37 named constants instead of 48, one budget instead of three, and two more remedies, in about as many lines. Detection has 49 instead of 40, because of the pace. So the
whole is hardly smaller: most rules turned out to gain something.

## Wrong guesses, found on real clusters

- The detector's span follows the step time with a time constant of 20 spans. A rank of 7 GiB initializes for 20 s, which made spans of 2 s, and CPU noise was named after 7.5 s. A span with
  many steps now replaces the estimate, and spans do not grow during a save.
- A host was called slow when its speed probes and its ranks' current work were slower. Probes of equal machines differ by up to 37%, and two hosts were named in turn every few seconds. The work
  must now be slower on average over 30 s.
- Without an allowance, the limit on the cost of moves held back moves of 0.07 s: it refused at first in 18 of 69 episodes, and 20% slowdowns lasted 3.7 s.

## Lost time

The old account charged pauses and the detector's estimate. In A it reported 0.977 where the steps gave 0.914, and in C 0.978 against 0.952. The account now compares the MPI calls of each
disturbance with the quiet rate around it. A decaying quiet rate was not built, because the first save comes before any quiet time and must be charged afterwards. So productive time can
decrease, and the clock of signals needed a field of its own.

## Open

[moves-over-real-links.md](moves-over-real-links.md) continues with the first and the last of these.

- Earlier episodes are part of the pace's history. With noise for 70% of the time, 27 of 70 episodes got no move, and only 4 had a refusal, for lack of a destination. The likely cause is that they were not significant against
  that history. Leaving disturbed times out of it was not tried: a job that is always disturbed would then have no baseline.
- The allowance for cheap moves ended their refusals (0 of 70 episodes), and the median 20% slowdown was then restored after 2.4 s.
- On a run of `small`, one host was about 9% slower than the others. Each save hid that loss and ended its episode, so it never lasted for a minute, and the host's ranks were named 76 times in a replay.
  Such an episode now stays open for 15 s, which gives 34.
- That run reported a goodput of 0.873 where the steps gave 0.957. The steps during injected noise were faster than the quiet ones, which an account without negative losses cannot follow. And quiet time is by
  definition time without a named straggler, so the machines' own slow periods count as a loss.

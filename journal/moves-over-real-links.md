# Remedies beside saves, on real links

## Problem

The ladder in [remedies.md](remedies.md) had never moved a rank between machines, and predated paced saves. All runs here are `night --shape small` on separate
virtual machines of 8 cores, whose network passes a tunnel in user space and shares its fabric with other work. Each is a single run.

The new mode `moves` puts real-time load on all CPUs of one host for 27 s, four times. With the code of e6267ae, one episode got a move, and three were waited out at 12 to 14 s
each. Two further moves began in the first save, without any noise. In `episodes`, 34 ranks were named, and one was moved for nothing at a cost of 2.5 s.

## A save looked like a neighbor

A save and the tunnel fill the two CPUs without ranks. System work then overflows onto the ranks of all hosts: 5 to 20% of run-queue delay, on one rank after another. The injected
noise made 45%. The ranks meanwhile wait in MPI for 90% of their time, so the delay is a symptom.

| Option | Result |
|---|---|
| Run the agent at `SCHED_IDLE`, so that the kernel wakes the tunnel on the agent's CPUs. It was switched every 36 s in a run of ten saves | No gain: after the first, every save lost 3.9 to 4.8 s. Not built |
| During a transfer, a new finding needs three times the delay of the median host's most delayed rank | Chosen. One trace gives 5 named ranks instead of 24, and still has the injected CPU noise at the same time. On hosts that a save does not disturb, the limit is near zero |
| During a save, a loss below 20% starts no move | Chosen too, because a few findings pass that limit. No later run had a move without noise. Not measured by itself |

## Why real noise got no move

| Cause | Change |
|---|---|
| The first prediction used the rate of the last save, which is paced and far below that of a blackout | It uses the best rate of any pre-copy, or 1 GB/s before the first. The pre-copy measures the cost before the job stops, for about 1 s of job time. The *last* pre-copy's rate was tried first, and one slow link then spoiled all later predictions |
| Earlier episodes were part of the pace's history, so that a slowdown of 88% was not significant for 21 s | Run-queue delay that costs 20% needs no confirmation |
| One move of 3 s used up the allowance of 0.5 s for ten minutes, and the next waited 21 s | The allowance is 2.5 moves, and a move that had to wait clears the account |
| Pre-copies predicted 7.4 to 14.2 s where blackouts took about 5 s, and five were aborted in one run | Strong noise is expected to last 25 s, not 15 s |

Why the pre-copy overestimates is not known. Its probe shares the link and the CPUs with the running job and the noise, which the blackout does not. Actual over predicted was 0.35 to 1.12 for eight moves of six ranks.
A factor learned from earlier moves was not built: on the first figures it would have predicted one move 1.6 to 1.8 times too low.

One move stopped the job for 7.8 s after its noise had ended, because a weak new episode on the same host counted as its reason. It now needs its own episode.

In the last run, three episodes got a move and none was aborted. The third fell into a save, whose pace varies by more than the noise, and was judged ineffective. That barred the move for the fourth.
A move from CPU noise during a save is now judged by whether its destination has a straggler. Only the simulation has run that rule.

## Other findings

- A 20% slowdown of one rank got no re-pin, because the spare cores carried the tunnel and seemed no quieter. That work yields to a rank, and the host's own choice of a core already knew so.
- Outside memory load cut the pace by a quarter, but only from 2.5 s after its start. The mean since the start stayed within the jitter, and the load became the usual one. With the last two windows
  tested as well, the replay names it 3.5 s after its start, and another such episode 0.9 s earlier. Three traces gain no false finding.
- A batch job was throttled for a weak loss that had been named before it started. It no longer is.
- **Analytics.** Without any throttle, batch jobs that ask for a part of the commodity CPUs, or for the disk, got 97 to 98%. One that asks for both CPUs whole got 77%, while they were 98% busy: the tunnel takes the rest.
  Beside a save, the same demand got 49%, and that job started 2.5 s late instead of 0.2 s. Most of that delay came before the manager had the job, and its cause was not found.
- **Reported goodput.** The account itself was not changed. It differed from the steps by -0.005, -0.025, -0.008, +0.033, +0.019, -0.012 and +0.002 in seven runs, in their order. The second had 61 named ranks and no injected noise, and charged 3.7 s to them. The machines' quiet
  pace drifts by a quarter within a run, so the result depends on which times each side calls quiet.

# Noise that the policy missed, and one cost model

## Problem

Four kinds of noise got no remedy or a wrong one. Each was first shown in the policy's simulation (`hosts_test.go`), whose steps take 54 ms.

| Case | Before | Cause | Now |
|---|---|---|---|
| CPU noise on 2 of 3 hosts, or 2 of 8 | Steps of 103 to 105 ms for a minute or for ever | "Most hosts are noisy" counted any episode, however weak. The first move gained nothing while the second host was noisy, so it was ineffective and blocked the next | Both hosts are left within 6 s |
| Batch jobs on two hosts | 58.8 ms, with one job at 25% of its demand and the other at 5% | A throttle at its smallest share took the loss that the other allowed for the job's quiet pace | 56.8 to 57.7 ms |
| Noise for 9 of every 12 s | By the code, the median of the last minute is the noisy pace | | Each of ten episodes gets a move within 3 s |
| Slow memory without a visible source | A move after 60 s | One fixed wait for all jobs | Within 6 s, in a job that has had no such episode |
| A rank has more work just as harmless outside load begins | 4 to 6 moves an hour | The job's pace fell, and the load was the only evidence | None in three hours |

## Decisions

- **The baseline** leaves out times with more load than just before the noise. Leaving out the named episodes would need the first to be named. Taking the least loaded times of all would compare with another phase of the program after a long harmless batch job.
- **An unconfirmed loss** waits twice as long as the longest that has ended by itself. On a server whose tenants disturb memory every few seconds, that is soon a minute again, and an hour there still has at most one move.
- **Hosts are compared by their stalls**, within a factor of 1.5. Only the noisiest is left, and its move must pay for the comparable ones too.

The first version excused every move while any other host was noisy. Among 80 jittery hosts one always is, so it made 10 moves in five minutes and lost 1.3%. It now excuses a move only if a comparable host was
noisy before it and none has become noisier, which gives 4 moves.

## One cost model

8436e811 replaced the table of cases with one rule: move if the mean stall over the expected remaining time exceeds the blackout, once the episode has a visible source or an unusual age. 43ce9b1e removes it.

| Traces | Result |
|---|---|
| The recordings of real clusters in `bench/episodes` | Its tests pass |
| Weak CPU noise, of 20% | No move within a minute, in five scenarios, because it cannot be told from system work without the pace |
| A throttle that has helped | The ranks moved as well, in 17 of 20 seeds |
| A static program's rank with slack | Moved in 5 of 5 seeds |

The cost model itself is one formula already. The cases say how certain the loss is, and that needs both the host's counters and the job's pace.

## The spare host that was refused

In two runs a spare was refused as not quiet for 6 to 8 s. The event hid the leader's reason, and now has it. The next run showed it: the spare was *slow*. Its probes share cores with other hosts' ranks there, and the median of seven probes, 2 s apart, takes 6 to 8 s to recover.
A slow host was never a destination, even for ranks that lost 73%. Its slowness now counts like noise.

Reading the code had ruled this cause out, because hosts of one machine share their best speed. But a machine is identified by its address, and each network namespace has its own.

# Background transfers

## Problem

On separate virtual machines, whose interfaces report no speed, a save ran unpaced on 33 connections and cost the job 60 to 90% of its duration. At
8 GiB, streams timed out on healthy peers. The target was the pause plus 5% of the save's duration, at 70% of the spare link.

It is met on a link with a plain queue, and **missed by far on the separate machines**, where no schedule that was tried hides a save. Current figures are in
docs/performance.md. The experiments below ran on four such machines of 8 cores with 24 ranks, and changed one setting from each save to the next. The machines
were shared, and the quiet step drifted between 76 and 180 ms, so only large differences mean anything.

## What the network does

Its packets pass tunnels in user space, on the machines' own CPUs. A stand-alone sender on each machine of a ring, and a ping beside it (median ms, two of the machines):

| Sent, MiB/s | 0 | 40 | 60 | 80 | 95 | 110 | Unpaced, 16 connections |
|---|---|---|---|---|---|---|---|
| Round trip, chunks of 256 KiB | 1.5, 1.7 | 1.2, 2.2 | 2.1, 2.3 | 1.6, 2.7 | 2.1, 4.4 | 37, 22 | 19, 248 |

There is no rate below which the delay is flat. At 110 MiB/s and above, a tenth of the pings took over 200 ms: the queue overflows. Chunks of 16 KiB were worse than
larger ones, and kernel pacing made no difference there. The job is inside MPI for 70 to 75% of its quiet time, so it feels every millisecond.

## Controllers

| Controller | MiB/s a host | Slowdown during the save | Lost, ms per MiB of a host |
|---|---|---|---|
| None (31b3b2c), 4 saves | 116-150 | 73-89% | 5.9-6.7 |
| Fixed rate, 9 saves | 69-77 | 34-39% | 4.4-5.3 |
| Fixed rate, 1 save | 49 | 24% | 4.8 |
| Delay, with a target of 3 times the base, 1 save, with a hold | 30 | 21% | 6.9 |
| Delay, with a target and window of 20 ms, 3 saves | 70-96 | 52-59% | 6.0-8.0 |
| Window alone, 4 to 25 ms at 400 MiB/s, 3 saves | 100-135 | 59-76% | 4.5-7.3 |
| Phases, while half of the host's ranks compute, 1 save | 57 | 34% | 5.8 |
| Phases, while all compute, at a fixed 300 MiB/s, 3 saves | 51-56 | 16-24% | 2.9-4.3 |
| Phases and delay (dae40b6), the 9 saves that kept to phases | 20-42 | 9-27% | 3.2-7.9 |

The loss per byte hardly depends on the rate. The guess that a rate below the link's would be free was wrong on this network: it spreads the same loss over more time.
For that reason, a controller that lowers the rate until the step time is within 5% was not built. It would end near 10 MiB/s, and hold the job.

Only sending while all ranks compute lowers the loss per byte, by about a third. But ranks compute for a fifth of the time there, so saves take twice as long. A cut
is planned 1.5 save durations before its deadline, so at an interval of 60 s that makes cuts more frequent by as much as it saves.

dae40b6 used phases down to 8% of the time, and was replaced. It had two stable states: once a save ignored phases, it slowed the ranks' messages, the share of
computation fell, and phases stayed off. One host in that state cost the job as much as all of them. The final design uses phases from 30% on such a path, and otherwise sends
at nearly the full rate, which keeps the work at risk short. A whole run with a window of 4 ms had a disturbed ratio of 0.74 against 0.81 for 31b3b2c, at an interval of 40 s: the
slowest host was limited by its window, and there were six saves instead of four. That is why the window is 20 ms there.

On a plain queue the delay controller alone suffices: in the first trial, on a loaded machine at 1 Gbit/s, saves had 97% or more of the roofline and two of them cost nothing measurable.

## At 256 ranks

On 43 machines, saves of the first design lost 35 to 52% of their 12 to 18 s. In three alternations with 24 ranks, the finished design had disturbed ratios of 0.79, 0.82 and
0.72, against 0.83, 0.82 and 0.88 for the unpaced 31b3b2c: its saves cost as much or more, last longer, and so start earlier and more often ([cut-slack.md](cut-slack.md)).

The guess was that the delay target still held the rate down. f390346 ignores delay on a noisy path and gives it the full window. In one pair of runs with 256 ranks, its saves took
9 to 13 s instead of 11 to 15 s and lost 6.0 to 6.8 s instead of 5.8 to 6.1 s. The disturbed ratios were 0.844 and 0.839, so 8aa07f4 removed it. It was not tried with 24 ranks.
What remains on such a network is to send fewer bytes.

## What failed on the way

- **The target as a multiple of the base.** The ranks' own traffic gave round trips of 3 to 5 ms over a base of 0.8 ms, and the rate fell to 1 MiB/s.
- **Jitter as the only sign of a noisy path.** In the simulated link, a standing queue looked like jitter, raised the target, and so kept itself: 45 ms of delay, and
  one of eight senders had 60% of the link. A noisy path now also needs a base above 0.5 ms.
- **Additive increase alone** left the last of eight senders twice the rate of the others, because probes see different parts of a short queue. The target's term of 4 KiB
  brought that to 1.4 times.
- **An unbounded floor.** Eight jobs that were late at once put 4 MiB on each path, overflowed the shared queue, and streams timed out.
- **Probes stood still for 10 s**, because their first byte was already in the TLS buffer while the reader waited on the socket for its timestamp.

## A late save behind a standing queue

`campaign/held-after-replica-loss` failed once in CI, and then in 4 of 8 runs side by side (5 of 8 with the third release): 300 MiB took 17 to 20 s instead of 13. Wrong guesses were late timers and
too few write slots. A trace of the scheduler showed two modes. If the first probe finds the queue empty, the controller drops to 1 MB/s, the deadline's rate exceeds it, and the save gets the 4 MiB window.
If the queue is already full, it becomes the path's base, and the controller's rate follows the deadline's exactly. The test `rate > controller.rate` was then false, the window held about one frame, and the save
got the share of one TCP flow, 18 MB/s of the 53 that it asked for. A late transfer now has the full window whatever the controller's rate.

## Open: agents that share CPUs with ranks

With 16 polling ranks and two agents on 8 CPUs, the scheduler's timers fired 10 to 30 ms late. It sent 5 to 30 MiB/s while the controller allowed over 100, since each chunk needs two
wake-ups. Two changes were tried there, and neither removed the holds, so neither was kept: a deadline of the interval divided among the host's jobs, and a window and a burst that grow with the
measured lateness. Granting whole frames while the agent is short of CPU time is the next thing to try.

## CPU time and the page cache

`pwrite` took 12.0 of the agent's 20.9 CPU seconds in two saves: each page of cache was new memory, which a virtual machine must get from its host. With pages evicted after
their writeback, it took 0.8 s in one save, and the eviction 0.4 s. `O_DIRECT` took 0.5 s. It was not kept, since it gains little more and waits for each write. Neither changed
the job's slowdown (36.9% and 35.8%). Giving the agent the lowest CPU weight changed it from 51 to 42% in one pair and from 48 to 45% in another, and was not kept: heartbeats need the weight.

## The coder

The pages of one rank that changed within 15 s, in frames of 1 MiB. Ratios for MITgcm's baroclinic gyre (4 MiB of changed pages):

| Transform | S2 | zstd, fastest | Huffman |
|---|---|---|---|
| None | 1.29 | 1.42 | 1.25 |
| **Byte planes** | **1.60** | 1.67 | 1.34 |
| XOR with the previous version, and planes | 1.63 | 1.69 | 1.38 |
| XOR with the previous word, and planes | 1.58 | 1.64 | 1.43 |

XOR with the previous version gains 2%, and both hosts would have to read it from their disks, so it was left out. zstd ran at half the speed of S2. ROMS's upwelling case gave 20 with planes and
60 without, but it is uniform along its channel, and says nothing about real fields. The coder runs at 780 MB/s on one core for a synthetic field. On random data it tries one frame in 33. The
duration of a whole save of a real model was not measured; the store's tests count the bytes on the link.

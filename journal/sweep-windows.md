# Time windows in steps

## Problem

In the [full-size runs](full-size-job.md), the pause after a presave took 2.9 to 18 s, and the presave sent 1.3 times the necessary bytes. A rank there writes 128 MiB in 30 ms and then waits for 700 ms,
so one sweep over its 3 GiB takes 18 s. The presave observed 2.1 s. The follower gave up after 250 ms without a write, and after 10 s in all.

## What made the pause long

A review (model-labelled) blamed those windows: the pause copies all changes, in huge pages that the presave's protection has split. **That explains tenths of a second, not seconds.**
These are single runs with one rank of 3,815 MiB beside a small, slow one, 2,304 MiB of staging memory, stores on tmpfs and 4 CPUs. A trace timed the parts of each capture.

| Cut | Build | Pause | Of that |
|---|---|---|---|
| First full one, after a presave | 2566f39d | 0.13 s | Not traced |
| A later one; 66 of 1,528 MiB prestaged | 63f684ac | 0.17 s | Copying: 0.12 s |
| First full one, **without a presave** | 63f684ac | 2.2 s | Copying, with 1,513 MiB hashed and written to the store: 2.1 s |
| The same, while the rank was still filling its memory | 2566f39d | 5.5 s | Not traced |

So a long pause is an overflow of staging memory, and the question is why a presave was missing or too small:

| Cause | Evidence | Fix |
|---|---|---|
| The goroutine that samples a rank's size also populated staging memory, for seconds. Growth then looked settled, and the size too small for a presave | The third row | Populating runs beside the sampling |
| A presave was skipped whole if the disk could not hold it twice: 6.2 GB pending against 4.6 spare, on the disks of the full-size runs | 10.7 s with six ranks of 8 GB on separate machines, at 63f684ac | It saves as much as fits |
| A slow host was still filling its memory at the presave | The fourth row had no presave at all | A host whose rank has grown by 256 MiB gets another, also after prestaging |

The rule about disks is younger than the full-size runs, so it is not their cause. **Their cause is not proven.** Their disks were busy for 17% of the freeze, which fits an overflow.

## The windows

| Option | Verdict |
|---|---|
| Count the windows in time outside MPI | Not built. A rank that sleeps, reads files or computes on other arrays is outside MPI without a write, and a static program has no timing page |
| Sample all chunks all the time | Not built. About 3 ms for each poll of a rank of 8 GB, by estimate, and the first cut has no history anyway |
| Constants that suit 18 s | Every cut of a fast job would wait for them |
| **The step time from the rank's samples, or the longest recent gap between its writes** | Chosen. A window is 1.5 such periods, and silence ends a sweep after three |

- The step time is the median of five intervals, or the present step if that is longer. After the memory is filled, the guest library's count of steps stands still for about 10 s, because the filling is the heaviest gap.
  So it is unknown then, in a stall, and for a static program. Silence then counts only after 2 s, and 1 s for each 512 MiB at stake, unless chunks are being rewritten.
- The observation ends when the set of changed chunks stops growing. Growth counts from 1/512 of the memory, so a history array does not prolong it.
- The policy remembers the sweep's duration. Otherwise the scan for prestaging, 10 s after the presave's, would take half of the changing chunks for stable.
- The observation gets a quarter of the time until the hold, and prestaging half. Neither gets more than a sixth of the interval. The follower of a move gets 60 steps, and at least 10 s.
  These limits ignored the gain, which was a [regression](bug-stopping-agent-waits-for-steps.md).
- A follower ignores rewritten chunks that it sent within the last window, because a range that every step rewrites would end it at the second step. The first version dropped old polls by the window of the moment.
  That is 100 ms before the first gap is known, so it forgot what it had sent; the unit test with an untimed rank found it.
- A follower can now wait for seconds, also after its move has been aborted. It would then have confirmed a later destination's outdated copy of a page. Only the newest feed of a series may deliver.

## Ranks that finish at different times

A cut waits for the slowest host. One whose rank has just moved must observe first, and so needs two sweeps. All others would rewrite what they had prestaged, with a fault for each page.
A barrier between the observation and prestaging would cure only that case. Instead each follower goes on until the capture, and unprotects one window's chunks ahead of the sweep, in the order of the previous one.
With two ranks whose sweeps took 15 s and 4 s, the faster had 983 to 997 of 1,172 MiB prestaged after four sweeps, and 2,594 of its 2,598 MiB in huge pages. This change was not timed against its parent.

## Results

`bench/pause/run`, which has another model than the runs above, with one rank of 7,630 MiB, 40% dirty. Three alternating runs on an idle machine, with stores on tmpfs and an unlimited link. Each job was restarted, and verified every page.

| Steps, CPUs | Measure | 2566f39d | Now |
|---|---|---|---|
| 700 ms, 4 | First full cut: pause, ms | 367, 183, 218 | 57, 53, 69 |
| | Stored, of the rank's memory | 1.32, 1.19, 1.20 | 1.02, 1.02, 1.02 |
| | From its start to the pause, s | 34, 12, 12 | **43, 43, 43** |
| | Later cuts: pause, ms | 286, 317, 284 | 46 to 73 |
| | From the start to the pause, s | 1 | **17** |
| 50 ms, 2 | First full cut: pause, ms | 169, 118, 109 | 109, 90, 93 |
| | From its start to the pause, s | 38, 18, 18 | 18, 17, 18 |
| | Later cuts: pause, ms | 121, 143, 134 | 55, 62, 52 |
| 20 ms of sleep, 12; eight ranks of 2,600 MiB | First full cut: pause, ms | 224, 946, 1,003 | 68, 67, 79 |
| | Later cuts: pause, ms | 72, 59, 79 | **73, 82, 105** |

The eight ranks had staging memory for half of theirs, and 16 steps in a sweep. Eight ranks of 8 GB and their copies do not fit in that machine. Their later pauses may be 15 ms longer than before.
The chunks that are unprotected ahead of the sweep would explain that, but it was not profiled.

Later cuts store 1.02 times the changes in all cases. 1.6% of that is the index. With six ranks of 8 GB on separate machines, one run had a pause of 0.3 s, against 10.7 s, and stored 45 GiB for 44.7.

The roofline is a copy of one step's writes, 128 MiB, in about 10 ms. Of a pause of 35 ms at half size, about 20 went to the scan and the policy's samples, and 5 to the copy. That was left alone: it is 0.01% of the interval.

Irregular writes, by a program without MPI: 3,000 MiB, 40% dirty, bursts of 12 to 96 MiB at random gaps of 50 to 1,450 ms, 1,800 MiB of staging memory. One run each.

| Order of writes | Stored by the first cut | Its pause; the second's, ms | Prestaged, of 1,200 MiB |
|---|---|---|---|
| By address | 1.02 | 25; 25 | 1,130; 1,188 |
| 100 arrays, shuffled for each sweep | 1.02 | 48; 84 | 979; 640 |
| A random array each time | 1.02 | 106; 102 | 402; 416 |
| 40% of every 2 MiB | 1.02 | **907; 449** | 1,792; 1,796, of 3,000 |

## At full size

The first full cut of 256 ranks of 8 GB, at ddf62223, in one run: the hosts froze in 0.25 s at the median, 0.38 s at 90%, and 0.6 s at most, **but for one that took 4.2 s**. The pause was 4.8 s.

1. An outage had paused the ranks while they filled their memory, so their growth seemed to have ended. The cut began with two full hosts, and the others waited 63 s for those presaves. It now waits for 5.5 s after an outage.
2. The slow host had received 4.4 GB of those presaves. It then left half of its remaining disk to second copies, and so presaved only 1.6 GB. Copies that have arrived now count as part of that half.

Both fixes have unit tests, and have not run at that size. Presave steps remain sequential, so a host that is still filling its memory after an eighth of the interval waits for the others' presaves.

## Costs, and what remains

- **A cut of a rank with slow steps begins one sweep before its pause, and the first full one two.** A periodic cut starts earlier by as much. A requested checkpoint, a publication and the first full commit come later.
  On a fast link the observation takes longer than sending the bytes that it saves. Following during the presave's transfer would hide one of the two sweeps, and is not built.
- **Changes that exceed staging memory are still written in the pause.** With the default, those are ranks that rewrite over half of a full host's memory, or a part of every chunk. The last row would be 1 to 2.5 s at 8 GB on this machine, by extrapolation.
  Tracking the pages of such chunks would cost their huge pages for good. Comparing pages with the base before they are staged would cure only the later cuts. Neither is built.
- A cut during a move has no prestaging, and one that a full disk has aborted has no presave.

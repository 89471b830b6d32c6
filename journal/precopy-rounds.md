# Predicting a blackout, and when to stop pre-copying

## Problem

A move of a rank of 7 GiB stopped its job for 31.3 s against a prediction of 1.14 s. The prediction came from earlier checkpoints and a default of
1 GB/s. The blackout itself was not the fault: 40% of that rank keeps changing, and 2.8 GiB in 31 s is about the rate of that link.
Rounds repeated while their durations halved, which says nothing about the bytes that remain.

## Measuring before the freeze

The selection of a round's pages is now a step of its own, `Scan`. It tells the bytes that a round would send, and those that keep changing. The
last scan is discarded, and serves only as the measurement. A further round runs if it would take 10% and 50 ms off the blackout, and if the last
one got ahead of the rank. These thresholds are estimates, and were not tuned.

The rate of a round was rejected as the blackout's rate without a trial: a round is paced, passes two disks, and sends nothing of a rank that rewrites
all its memory. Instead the destination reads random bytes through the path of the blackout.

Two ranks of `shallow_water` with 7 GiB, 40% dirty, on separate virtual machines whose links other tests used too. Each row is one `gang migrate`. Every
blackout moved 3.01 GB, after one round.

| Probe | Beside the move | Predicted, s | Blackout, s | Whole move, s |
|---|---|---|---|---|
| 0.2 s on cold connections (99fdb2b) | A save that began 3 s earlier | 33.9 | 15.9 | 66.9 |
| | A cut 3 s into the pre-copy | 46.8 | 13.4 | 60.9 |
| A warm-up, and then up to 0.75 s (9c0c8b9) | Nothing | 15.6 | 15.8 | 54.4 |
| | A save | 44.7 | 16.7 | 39.3 |
| | A cut | 91.7 | 26.7 | 47.9 |
| The same, and urgent transfers pre-empt saves (7fba651) | A save | 26.0 | 15.4 | 61.8 |
| | A cut | 18.0 | 17.3 | 41.8 |
| | A save | 23.4 | 21.9 | 35.5 |

Without pre-emption, the probe's fresh connections lost to those of the save, and the blackout's did not for long. With it, one prediction of three is
still 1.7 times too high, although that save had ended. The cause was not found; these machines' slowest link varied from 49 to 246 MiB/s between
runs. All large errors are on the high side, which can refuse a move that would pay.

Three cuts that came within 9 s of a rank's arrival on a host paused for 1.5 to 2.6 s, and two others for 0.21 and 0.38 s. Staging memory that is not yet resident
is the probable cause; it was not examined.

The prediction leaves out the rank's temporary files, shared segments and the host's files of the job directory.

## Memory that only looks stable, or only looks hot

A chunk is left to the blackout if its samples differ from those of the last cut. Both answers can be wrong.

- Memory that changed once since that cut looks hot. If the blackout would exceed 5 s and the first round took under 2.1 s, the source waits out that
  time and scans again.
- Memory that a model sweeps slowly looks stable. A test at 4 MiB/s showed it: a move 0.3 s after a cut spent 21 s copying a rank of 48 MiB, all of
  which the blackout sent again, and it ended after the save that it was meant to overtake. Each batch is now checked for writes just before its
  copy, and omitted if most of it has been rewritten. The move then ended before the save.

## Presaving

With default flags, staging memory is half of the reserved memory, and a job's second cut copies all of a rank. The excess went to the local store
inside the pause. Now a host whose changed memory exceeds its free staging memory by 256 MiB first runs a pre-copy round in the series of checkpoints,
to the planned replica. The second checkpoint of the same job, with 4.5 GiB of staging memory:

| Build | Presaved | Pause, s | Request to commit, s |
|---|---|---|---|
| No presave (99fdb2b) | | 10.7 | 102 |
| Presave (9c0c8b9) | 8.5 of 14.2 GiB | 0.21 | 99 |
| Presave, paced transfers (7fba651) | 8.5 of 14.2 GiB | 0.24 | 170 |

The first row was meant to be a presave. The count of changed bytes scanned all mappings, which included the vsyscall page, and came out as 0.
The end-to-end test had missed it, because a job's first cut counts in another way; it now checks the second.

Memory that keeps changing cannot be presaved. If that alone exceeds the staging memory, the pause still waits for the local disk, though never for the network.

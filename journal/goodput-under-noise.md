# Where the time goes under noise

## Problem

`dense` kept 0.86, 0.84 and 0.87 of its quiet speed under heavy noise, against a target of 0.95, and reported 0.81, 0.80 and 0.84. All figures here are single runs on 32 AMD EPYC CPUs of a shared server,
on which the same blackout varies by 15%.

## The benchmark was too generous

It took the steps of a presave for quiet ones, because no event marked that time. A job's first presave lasts 20 s or more, and slows its steps. So the quiet step was too long, and the ratio too high.
`checkpoint_started` now has `presave_seconds`. Five of six reported values are then within 0.012 of the measured ones, with no change of the account. The earlier ratios cannot be compared with the new ones, but the reported values can:
0.81, 0.80 and 0.84 became 0.89, 0.84 and 0.85. The first of those runs ended before its second move, which explains much of its gain.

## Seconds lost, at 25519a03

| Cause | Heavy: 101, 102, 103 | Light: 101, 102, 103 | Limit |
|---|---|---|---|
| Moves | 1, 2, 2 | 1, 1, 0 | |
| Detection and decision | 0.6, 1.3, 0.9 | 0.4, 0.5, 0 | One slowed step for each move, 0.2 s |
| Preparation, while the noise goes on | 2.8, 4.6, 3.3 | 2.3, 1.0, 0 | 1.8 s for a move: 2.9 GB of stable memory at 1.18 GB/s, and a loss of 73%. None without a second copy |
| Blackout | 9.5, 9.7, 5.4 | 2.8, 5.9, 0 | The link: 1.65 s for a move, or 4.1 s without a second copy |
| The first checkpoint | 3.3, 3.0, 0.4 | 2.4, 4.8, 2.4 | Its pause of 0.2 s. All hosts share one memory bus and one disk here |
| A `sort` on all CPUs of a host | 0, 0, 9.9 | 0, 0, 3.3 | A move |
| Batch jobs and the rest | 0.5, 0, 2.2 | 0.2, 0.1, 0.5 | No move escapes the shared memory bus |
| Disturbed ratio | 0.898, 0.885, 0.861 | 0.946, 0.920, 0.959 | |

Steps that meet both a save and outside noise count for the noise. In heavy 101, the machine's CPUs waited 97 s for the hypervisor's, against 1 to 23 s in the others.

At the link's limit, the moves of heavy 102 alone would cost 4.3 + 3.7 s of 144, which gives 0.947. So 0.95 is out of reach in a run this short with noise in its first seconds. Two moves after a checkpoint would give 0.951.

## The source's CPU time

Under noise of 50%, the blackout runs at the link's rate: 4.84 GB in 4.1 s, and 1.94 GB in 1.7 s. Under 80%, the source has 1.6 CPUs, uses 1.44 of them, and sends 0.73 GB/s. Its agent spends 35% in TCP,
27% in TLS, of which 20% is AES-GCM, and 9% in `process_vm_readv`.

| Variant | Transfer of 4.84 GB, s |
|---|---|
| The same transfer code, in six runs, four of them partly under `perf` | 5.5, 6.2, 6.4, 6.9; 8.3 and 8.6 as the first run on a fresh machine |
| 4 or 2 reads in flight for each rank, instead of 16 | 7.2; 7.8 |
| Urgent frames bypass the pacer | 6.3 |
| CUBIC instead of BBR | 7.6 |
| No pacer, CUBIC and 6 reads | 6.6 |

None is faster than the unchanged code, so none was kept. The wrong guess was that 96 paced connections send small packets, and that the pacer's queue costs much.

## Changes

They remove the worst moves, and leave the best as it was. Their gains were not measured one by one.

| Change | Before | After |
|---|---|---|
| Saves from and to the source yield for the whole direct move | Seed 18's move during the first save: preparation 6.6 s, blackout 4.5 s | 3.6 s and 2.8 s |
| An episode lasts while the source's newest sample has the noise on its core | Seed 2: a move was aborted after 2.7 s because "the noise has ended", and started again. Late samples are the suspected cause | No such abort in any later run |
| The first cut waits while ranks fill their memory | In 2 of 12 runs it came during initialization and had no presave, so no page was known to be stable | In no later run |
| Ranks that move during a presave get another | Pauses of 1.1 and 1.7 s | 0.17 to 0.30 s |
| A rank that moves to the host of its second copy keeps the source as a holder | By the code, its next move sent all memory | Seed 103's second move of the same ranks had a blackout of 2.9 s. No test covers it |
| A direct move is priced by resident memory if that exceeds the image | On separate machines, 3.6 s were predicted for 8 GB from an image of 3.5 GB | Only tested in the simulation |

The second presave was first limited to hosts that had had none. In a series of moves, ranks then came to a host that others had left, and their next move sent everything. It now follows the ranks.

## Not built

| Option | Estimated gain | Objection |
|---|---|---|
| Leave 40% of the stable memory to the blackout, in which the link has room | 0.7 s for a move | It loses where the source has enough CPU time, and that is unknown before the blackout |
| Large records that are sealed in place, instead of those of TLS | 12% of a blackout | A record layer of our own |
| AES-GCM with VAES, by kernel TLS | 15% more | The measured kernel lacks it |
| The agent uses the ranks' CPUs during the preparation | Under 1 s, without a second copy | A rank under noise has 32 times the weight |
| A move for a loss below 20% during a save | 3 s in heavy 103 | The save's own cost would look like noise |
| Keep a prepared move, and delay its blackout until it pays | On links of 200 MiB/s, the preparation of each aborted move, 10 to 13 s | The source's rate under noise is unknown before the blackout |

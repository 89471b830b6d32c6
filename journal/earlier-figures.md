# Figures of replaced designs

[docs/performance.md](../docs/performance.md) has the newer figures, and defines the machines, the shapes, the ratios and `T`.
The three releases are 31b3b2c, 2bbe24b and b55ae3e.

## 256 ranks under the first release

In the `night` of seed 1, the quiet ratio was 0.92, the disturbed ratio 0.785 and the goodput 0.72. It reported 0.846. On those tunnels the second release's disturbed ratio was [no better](../docs/performance.md#256-ranks).

| Measure | 31b3b2c |
|---|---|
| Pause, s | 0.20-0.36 |
| A save of 768 MiB a host, s | 9-12 |
| Job time lost to it, s | 5.3-5.9 |
| From a silent failure until steps advance, s | 17.0 |

## 24 ranks

Three groups of machines ran `small` at once, with seeds 2, 3 and 4. Each alternated 31b3b2c with b528f77, which precedes the last changes to [the times of cuts](cut-slack.md)
and to the remedies. Their slowest links carried 45, 55 and 152 MiB/s.

| Run | Quiet ratio | Disturbed ratio | Goodput | Reported |
|---|---|---|---|---|
| `idle` | 0.98, 1.20, 0.89 | **0.789, 0.822, 0.720** | 0.77, 0.99, 0.64 | 0.791, 0.832, 0.709 |
| `idle`, 31b3b2c | 0.87, 0.83, 0.77 | 0.833, 0.821, 0.884 | 0.72, 0.68, 0.68 | 0.995, 0.969, 0.971 |
| `night` | 0.92, 0.99, 0.81 | 0.685, 0.632, 0.635 | 0.63, 0.62, 0.51 | 0.676, **0.592**, 0.636 |
| `night`, 31b3b2c | 0.93, 0.94, 0.78 | 0.675, 0.726, 0.621 | 0.63, 0.68, 0.48 | 0.726, 0.812, 0.806 |
| `zones` | 1.16, 1.27, 0.97 | 0.911, 0.831, 0.899 | 1.06, 1.05, 0.87 | **0.967, 0.944, 0.975** |
| Plain MPI under the noise | | 0.972, 0.951, 0.956 | | |

- An idle job lost 3.4 to 13.8 s to a save at 39 to 173 MiB/s a host. Under 31b3b2c it lost 3.8 to 8.7 s at 46 to 148 MiB/s.
- Steps advanced 6.5, 5.0 and 5.7 s after the failure, against 16.0, 6.8 and 18.0 s. `T` was 17, 14 and 5 s.
- Each version held its job in one night. Neither restarted without a fault.
- Analytics got 0, 0.98 and 0.74. In the first night, the only batch job ran on the host that failed.

## Ranks of 7 GiB under the first release

Each group ran it after [b528f77](#ranks-of-7-gib-under-the-second-release). Its run with a silent failure filled a disk, and has no figure.

| Measure | 31b3b2c |
|---|---|
| Quiet ratio | 1.01, 0.79, 1.16 |
| Disturbed ratio | 0.962, 0.810, 0.962 |
| Reported, which includes the first save before step 0 | 0.999, 0.934, 0.991 |
| The second save, s | Not due; 150; unfinished after 40 |
| Its pause, s | 4.9, and the job was held |
| Job time lost to it, s | 113 |
| Its rate, MiB/s a host; the slowest links had 116, 124 and 70 | 48 |

## Saves and moves of 1 GiB through the stores

From the runs of [a rank of 1 GiB](../docs/performance.md#a-rank-of-1-gib), in ms. [Direct writes](save-cost.md) and [the ordered pre-copy](ordered-precopy.md) came later.

| Measure | Dirty | cf4df8e | b528f77 | Target | Roofline |
|---|---|---|---|---|---|
| Save rate, MB/s | 100% | 486 (361-523) | 330 (323-356) | 70% of the roofline | 351-629, half the disk's rate |
| Blackout | 1% | **43 (40-48)** | **48 (39-59)** | 29-31, which is 25 + 1.2 `T` | 3-5 |
| Blackout | 100% | 478 (462-582) | **703 (643-752)** | 378-564 | 294-449 |
| Whole migration | Both | 938 (836-1,079) | 1,122 (1,063-1,268) | | 294-491 |

## Large ranks

Two ranks of 7 GiB, 40% dirty, on separate virtual machines with 4.5 GiB of staging memory each, at 7fba651. The job is that of
`night --shape deep --hosts 2 --ranks 2 --runs idle --run-flags "--mitigation off"`, and the operations are `gang checkpoint` and `gang migrate`. Each figure is
one measurement, from the product's events.

| Operation | Job stopped, s | Predicted, s | Duration, s |
|---|---|---|---|
| A checkpoint of all memory, 60% of it presaved | 0.24 | | 170 |
| A checkpoint of the changing memory | 0.23 | | 46 |
| A move requested 3 s into that save, which started at once | 15.4 | 26.0 | 62 |
| A move with a cut in its pre-copy | 17.3 | 18.0 | 42 |

The blackouts moved 3.0 GB at 166 and 186 MiB/s.

## The CPU time of a save under the third release

These alternated with [the newer runs](../docs/performance.md#saves-on-a-limited-link).

| Measure | b55ae3e |
|---|---|
| Sender, CPU s per GiB | 3.96 (2.78-5.36) |
| Receiver | 2.64 (1.92-3.90) |
| Rate over loopback, MB/s | 306 (213-430) |

## Recovery of 24 ranks, before [fast loads](fast-loads.md)

```sh
night --shape small --runs failure --fail-during-save --duration 55s --interval 30s
```

In `small`, on separate machines shortly before 8981c62, a host fails silently in the middle of a save. The target is 5 s + `T`, and `T` was 10.6 s (6.0 s when the links were measured a few minutes earlier).

| Run | Noticed | Open | Load on the slowest host | Connect | Steps advance, s after the failure |
|---|---|---|---|---|---|
| 1 | 2.6 | 0.00 | 2.9 | 0.09 | 5.7 |
| 2 | 3.0 | 0.01 | 3.2 | 0.09 | 6.4 |

## Restarts of 2 GiB under the third release

These alternated with [the newer runs](../docs/performance.md#recovery), in s.

| The rank | b55ae3e |
|---|---|
| Survives | 2.12, 1.46, 1.45 |
| Is resumed from its host's disk (the whole command) | 1.55, 1.25, 1.41 |
| Is downloaded by a spare | 4.92, 3.07, 3.67 |
| Was fetched by the spare during a wait of about 9 s, which is not counted | 4.19, 3.53, 2.49; it evicts after 3 s, and then downloads |
| Has this much in huge pages afterwards, MiB | 0 to 4 |

## Outages under the third release

It evicted a silent host after 3 s. The command is that of [the newer runs](../docs/performance.md#outages) with `-gang PATH`, and the table has the seconds that the job loses.

| Fault | b55ae3e |
|---|---|
| Partition of 2 s | 3.6-64.5 |
| 5 s | 64.5-65.1 |
| 15 s | 64.2-65.0 |
| 45 s | 62.0-66.6 |
| 120 s | 65.6-67.8 |
| Silent failure | 62.7-67.3 |
| Agent crash | 61.7-62.9 |

## Ocean models with the guest's file cache

MITgcm's baroclinic gyre (four ranks, netCDF output every 10 steps), its coupled case `cpl_aim+ocn` (three ranks, about 1,500 files) and ROMS's upwelling (four ranks), built
with MPICH 4.0.2 and netCDF. Runs alternate with `mpirun` on the same machines. Cells give the whole command's time in seconds, and ratios are of medians. *Program* is the ratio
for rank 0 alone, from its start to its exit. The models printed the same diagnostics as under `mpirun`. In shorter runs, the gyre's netCDF files were identical, and ROMS's differed in their time stamp.
These runs are from shortly before 0ae066e, whose small reads and writes took about 40 µs less each.

| One machine with 8 cores | `mpirun` | `gang` | Ratio | Program |
|---|---|---|---|---|
| Gyre, 500 steps, TCP | 10.6, 10.9, 10.4 | 12.1, 11.9, 12.7 | **1.14** | 1.02 |
| Upwelling, 360 steps, TCP | 12.7, 11.8, 11.8 | 12.8, 12.8, 12.3 | **1.08** | 1.00 |
| Coupled, 240 steps, TCP | 5.3, 4.6, 4.2 | 7.2, 7.0, 6.6 | **1.51** | 1.27 |
| Gyre, shared memory and `--ranks-per-vm 4` | 5.0, 5.0, 6.5 | 6.6, 6.8, 7.2 | **1.36** | 1.16 |
| Upwelling, the same | 8.7, 9.4, 9.4 | 9.8, 11.1, 9.8 | 1.05 | 0.96 |
| Coupled, the same | 4.9, 6.4, 4.1 | 6.9, 6.9, 6.0 | **1.41** | 1.19 |

| One rank on each of several machines, TCP | `mpirun` | `gang` | Ratio | Program |
|---|---|---|---|---|
| Gyre, 20 steps | 25.1, 20.1, 18.4 | 20.4, 17.3, 17.2 | 0.86 | 0.85 |
| Upwelling, 72 steps | 37.9, hung, 41.7 | 38.3, 44.8, 37.4 | 0.96 | 0.96 |
| Coupled, 240 steps | 4.5, 4.6, hung, 5.9 | 7.8, 7.4, 7.6, 7.2 | **1.63** | 1.43 |

- The target is 1.05. Under `gang` these short runs spend 0.2 to 0.4 s before the program, and 0.3 to 1.8 s after it, to save the output twice and return it synced. `mpirun` leaves
  the output in each machine's page cache.
- On one machine, the gyre's output routine takes 1.9 to 2.7 s instead of 1.4 to 1.7 s. The coupled case reopens a file for each record.
- Between machines, round trips of 2 to 3 ms dominate the gyre and the upwelling, and the drift exceeds the difference. MPICH 4.0 can hang in `MPI_Finalize` over TCP.

## Remedies on separate machines, before [direct moves](direct-moves.md)

These are single runs of `night` on separate virtual machines of 8 cores:

| Run | Commit | Disturbed ratio | Reported | Analytics | Remedies |
|---|---|---|---|---|---|
| `--shape deep --runs episodes --duration 220s` | 574ed54 | 0.988 | 0.987 | 0.94 | One re-pin, 0.8 s after the onset of CPU noise |
| `--shape small --runs episodes --duration 170s` | Just before f66025f | 0.863 | 0.882 | 0.78 | One re-pin, 1.0 s after the onset of CPU noise, and one in a save |
| `--shape small --runs noise --duration 240s` | 24a0b51 | 0.885 | 0.887 | 0.98 | None; the noise was weak |

No batch job was throttled and no rank moved in these runs. Both `small` runs lost most to saves, and named three ranks each. Batch jobs that ask for both commodity CPUs get what the machines' network
tunnel and the saves leave: 77%, and 49% beside a save. The others got 97 to 98%.

`--shape small --runs moves --duration 160s` puts real-time load on all CPUs of one host after the other, for 27 s each. Waiting that out costs 12 to 14 s. These are the moves of six ranks
in one run just before a384850, while other work loaded the links:

| Episode | Named, move began, ranks ran again | Blackout | Predicted |
|---|---|---|---|
| 1 | 0, 1.2, 11.5 s | 8.0 s | 9.8 s |
| 2 | 0, 1.2, 7.4 s | 3.6 s | 10.2 s |
| 3, in a save | 0, 5.1, 10.5 s | 4.2 s | 3.7 s |
| 4, in a save | No move, because the third was judged ineffective | | |

In three such runs, none of eight moves cost more than 1.12 times its prediction, and four cost less than two thirds of it.

## Batch jobs with serial submission

By the method of [the newer runs](../docs/performance.md#start-rate-of-batch-jobs). The last four columns are CPU milliseconds for each job.

| Version | Jobs a second | Submission, s | Agents | Their children | Manager | Clients |
|---|---|---|---|---|---|---|
| f933ef9f, one run | 22 | 17.6 | 60 | 43 | 29 | 17 |

## 256 ranks at 3de6d07

In the `night` of seed 1, the quiet ratio was 1.00, the disturbed ratio 0.772 and the goodput 0.77. It reported 0.719. Plain MPI under that noise had a disturbed ratio of 1.07.

## Ranks of 7 GiB under the second release

`deep` has 4 ranks of 7 GiB, 40% dirty, on 4 + 2 machines, and 6.7 minutes of steps. Three groups ran it in the mode `idle`, at b528f77. In those versions, the first cut comes while the model fills its memory, so the second saves nearly all of it.

| Measure | b528f77 |
|---|---|
| Quiet ratio | 1.01, 0.97, 1.30 |
| Disturbed ratio | 0.951, 0.920, 0.962 |
| Reported, which includes the first save before step 0 | **0.914, 0.887, 0.922** |
| The second save, s | 22, 37, 64 |
| Its pause, s | 0.26, 0.32, 0.33 |
| Job time lost to it, s | **16, 26, 11** |
| Its rate, MiB/s a host; the slowest links had 116, 124 and 70 | 327, 197, 115 |

In one run with a silent failure and an interval of 4 minutes, steps advanced after 20.8 s. `T` was 32.6 s.

## A rank of 1 GiB at cf4df8e

Three runs on a less busy server than that of b528f77, in ms.

| Measure | Dirty | cf4df8e | b528f77 | Target | Roofline |
|---|---|---|---|---|---|
| Pause | 1% | 13 (11-20) | 17 (11-20) | 20 | 0.6-0.8, a copy on two CPUs |
| Pause | 100% | 97 (83-124) | **127 (116-159)** | 125 | 59-87 |
| Time lost | 1% | 14 (10-19) | 14 (7-18) | | |
| Time lost | 100% | 100 (56-258) | 143 (138-229) | | |
| From a `SIGKILL` of the agent to the next step | Both | 1,294 (1,210-1,454) | 1,490 (1,170-1,814) | 3,000 + `T` | 854-1,756, the image at the disk's write rate |

## The CPU time of a save under the fourth release

`bench/speed memory --mebibytes 1024 --dirty-percent 100 --phases checkpoint --checkpoints 3` gives the agents' CPU time from one checkpoint to the next, with the capture and the collection. Cells give
the median and range of nine checkpoints in three runs, on a machine with 32 CPUs of which 20 ran other clusters. That load inflates the CPU times.

| Measure | Shortly before 888f259 | Target |
|---|---|---|
| Sender, CPU s per GiB | **3.26 (2.40-3.96)** | 1.6 |
| Receiver | **1.96 (1.58-2.61)** | 1.1 |
| Rate over loopback, MB/s | 374 (274-486) | |

## LAMMPS at 2433092d

`test/regression/noise/lib/measure_lammps 17 0` runs LAMMPS on four ranks under `sbatch`, and takes 17% of one rank's CPU for 4 s. In three runs at 2433092d on 32 AMD EPYC CPUs, 48 of 51 episodes were named and re-pinned,
45 of them within 1 s and half within 0.5 s. In the other three the step grew by less than 5%. 14 minutes without noise had no detection.

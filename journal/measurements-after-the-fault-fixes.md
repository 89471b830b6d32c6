# Measurements after the fault fixes

All runs used a virtual machine with 32 AMD EPYC CPUs and 128 GiB that ran nothing else. The cases ran side by side on disjoint CPUs, so they shared its memory bandwidth and caches. Its host had other tenants.

- Large writes to the job directory became 20 to 46% slower.
- One noise script fails in most runs, as it can with 54c180b9.
- `scaled-night` always ended with the right output. One of seven runs had 29 aborted cuts and a restart without a fault.

## The cost of the changes from 54c180b9 to d690a975

The versions alternated, three times each. Each run had these commands at once, with their data on tmpfs, and the first two also on the disk:

```sh
speed quiet files --repeats 3 --cases PATTERN    # 4 CPUs; the others have 6
speed memory --mebibytes 1024 --dirty-percent 100 --layout contiguous --sweep-steps 50 --phases checkpoint --checkpoints 3 --repeats 1
bench/restore/run 1024 10gbit rollback disk link
speed quiet large --ranks 16 --repeats 3
```

All exited with 0. Cells give the median and range of nine samples, in ms unless the row says otherwise. Most of the old version's slowest samples are from the machine's first run.

| Two ranks, unless the row says otherwise | 54c180b9 | d690a975 | Ratio |
|---|---|---|---|
| Write 20,000 x 100 B | 494 (435-696) | 439 (416-716) | 0.89 |
| The same, on the disk | 489 (417-600) | 493 (400-624) | 1.01 |
| **Write 2,000 x 64 KiB** | 265 (141-701) | 387 (357-427) | 1.46 |
| **Write 256 x 1 MiB** | 285 (236-865) | 343 (299-427) | 1.20 |
| **The same, on the disk** | 206 (163-1,243) | 258 (237-346) | 1.25 |
| Read 128 x 1 MiB | 589 (473-682) | 534 (436-832) | 0.91 |
| The same, on the disk | 568 (403-1,209) | 534 (437-597) | 0.94 |
| Create 1,000 files | 646 (481-665) | 633 (448-649) | 0.98 |
| Update 10,000 x 4 KiB | 597 (513-801) | 574 (495-755) | 0.96 |
| Return 750 x 16 KiB | 895 (781-1,087) | 954 (866-1,109) | 1.07 |
| The same, on the disk | 1,374 (1,275-1,453) | 1,268 (1,172-1,758) | 0.92 |
| Return 64 MiB | 1,250 (970-1,424) | 1,264 (1,095-1,327) | 1.01 |
| Save of 1 GiB: pause | 67 (51-88) | 84 (69-93) | 1.25 |
| The same, on the disk | 77 (53-92) | 68 (57-97) | 0.88 |
| Its rate, MB/s | 488 (365-539) | 466 (414-492) | 0.95 |
| The same, on the disk | 497 (418-585) | 477 (421-552) | 0.96 |
| Its sender, CPU s per GiB | 2.77 (2.51-3.62) | 2.94 (2.78-3.18) | 1.06 |
| The same, on the disk | 2.47 (2-2.79) | 2.46 (2.13-2.65) | 1.00 |
| Its receivers, CPU s per GiB | 1.97 (1.73-2.64) | 2.17 (2.04-2.37) | 1.10 |
| The same, on the disk | 1.73 (1.34-1.84) | 1.81 (1.57-2.05) | 1.05 |
| Rollback of 1 GiB, 3 samples | 297 (262-684) | 332 (258-430) | 1.12 |
| Resume from the store, 3 samples | 330 (327-375) | 379 (330-411) | 1.15 |
| Recovery over 10 Gbit/s, 3 samples | 1,416 (1,378-1,455) | 1,458 (1,359-1,468) | 1.03 |
| 16 ranks: launch, 3 samples | 1,202 (1,173-1,463) | 1,169 (988-1,216) | 0.97 |
| 16 ranks: pause of a cut | 58 (48-69) | 55 (41-63) | 0.95 |
| 16 ranks: restart | 422 (371-623) | 405 (374-498) | 0.96 |
| 16 ranks: write 1,000 x 100 B, 3 samples | 191 (190-231) | 213 (192-230) | 1.12 |
| 16 ranks: write 8 x 1 MiB, 3 samples | 55 (47-60) | 58 (51-63) | 1.05 |
| 16 ranks: read 8 x 1 MiB, 3 samples | 116 (114-135) | 146 (118-158) | 1.26 |
| 16 ranks: create 10 files, 3 samples | 29 (28-39) | 37 (26-39) | 1.28 |

The bold rows are slower in each of the later two pairs of runs, with almost no overlap. Other ratios above 1.15 have overlapping ranges. Of those, the pause on tmpfs was longer in both later pairs, but not on the disk.
The agents' CPU time during a restore was not measured.

The probable cause is `diskio.runCall`: each write above 32 KiB runs on a goroutine of its own, for which the request waits. The difference is 60 µs for each write of 64 KiB.
On a busy machine that case took 421 and 473 ms before, and 604 and 620 after. A profile there showed the write on the new goroutine and no new expensive function: `pwrite` had 5.8% of the samples in both versions, and Go's scheduler 6.7 and 6.9%.
That fits a delay in the switch between threads, but no experiment confirmed it.

## Noise, at 833bab35

Each script of `test/regression/noise` ran three times on 8 CPUs, beside two LAMMPS jobs and `scaled-night`.

| Script | Passed | Seconds |
|---|---|---|
| `bursts-cause-no-move` | 3 | 21, 15, 20 |
| `concurrent-steps-hide-straggler` | 3 | 15, 13, 14 |
| `no-move-during-a-save` | 3 | 16, 16, 15 |
| `periodic-work-gets-remedies` | 3 | 54, 45, 45 |
| `polling-with-work-hides-straggler` | 3 | 11, 12, 12 |
| `rank-follows-its-batch-neighbor` | **1** | **131**, 121, **131** |
| `remedy-fails-job` | 3 | 24, 24, 23 |
| `serial-phase-hides-straggler` | 3 | 12, 12, 12 |
| `setup-phase-lowers-goodput` | 3 | 48, 48, 48 |
| `stopped-agent-counts-as-straggler` | 3 | 26, 27, 26 |
| `tasks-in-one-slot-hide-straggler` | 3 | 13, 13, 13 |
| `throttle-trials-delay-the-move` | 3 | 32, 30, 26 |

**Both failures are timeouts in the wait for `neighbor_moved`.** On 6 CPUs, the script then failed in the same way in two of two runs with 302d3b88, and in one of two with the binary of 54c180b9, whose other run moved the batch job after 93 s.
So the failure is older than these changes, and the runs are too few to tell whether they made it more frequent. [The move of that throttled batch job was known to be slow](bug-rank-follows-its-batch-neighbor.md), at about 45 s. Why it takes longer here was not examined.

The other 19 scripts of `test/regression/idle-machine.txt` ran once, on 8 to 12 CPUs, and passed.

### LAMMPS

`test/regression/noise/lib/measure_lammps 4 320` ran twelve times, two at once, on 7 CPUs each. An episode takes 17% of one rank's CPU for 4 s. Steps without noise took 43 to 66 ms.

| Named after, s | Step at the episode's end, over that before it | Detections and remedies up to the last episode | The same in 320 s without noise | Reported goodput |
|---|---|---|---|---|
| 0.44, 0.51, 0.69, 0.50 | 1.05, 0.96, 0.98, 0.96 | 5, 4 | 0, 0 | 0.943 |
| 0.55, 0.43, 0.47, 0.52 | 1.06, 1.08, 0.87, 0.90 | 5, 4 | 0, 0 | 0.932 |
| 0.43, 0.58, 0.68, 0.43 | 0.98, 0.97, 0.92, 1.05 | 4, 4 | 3, 0 | 0.947 |
| 0.50, 0.47, 0.51, 0.51 | 0.91, 1.10, 0.96, 0.99 | 4, 4 | 6, 0 | 0.942 |
| 0.74, 0.49, 0.49, 0.52 | 1.09, 0.94, 1.24, 0.97 | 5, 4 | 0, 0 | 0.940 |
| 0.44, 0.73, 0.47, 0.48 | 1.10, 0.98, 0.92, 1.08 | 6, 4 | 2, 0 | 0.954 |
| 0.44, 0.51, 0.44, 0.50 | 1.04, 1.13, 0.87, 1.28 | 4, 4 | 1, 0 | 0.974 |
| 0.45, 0.48, 0.42, 0.44 | 1.31, 1.05, 0.96, 1.06 | 4, 4 | 1, 0 | 0.989 |
| 0.54, 0.49, 0.50, 0.43 | 1.04, 0.97, 0.96, 1.02 | 4, 4 | 0, 0 | 0.903 |
| 0.52, 0.47, 0.51, 0.39 | 1.09, 1.03, 1.05, 1.09 | 5, 5 | 0, 0 | 0.906 |
| 0.48, 0.61, 0.46, 0.57 | 0.93, 0.88, 0.99, 1.02 | 4, 4 | 0, 0 | 0.997 |
| 0.44, 0.50, 0.50, 0.51 | 0.99, 1.02, 0.97, 1.09 | 4, 4 | 0, 0 | 0.999 |

- All 48 episodes were named, after 0.49 s at the median and 0.74 s at most, and each ended with the rank on another CPU.
- The step was then at most 8% above that before the episode in 38, and at most 15% in 45. Each figure covers only 30 steps, and some fell by 13%, so **these runs do not show that 19 of 20 episodes regain the quiet step**.
- 64 minutes without noise, in twelve parts, had no remedy and 13 detections. One job had a fifth remedy among its four episodes.
- **Ten jobs reported 3 to 34 s lost to stragglers**, although their 16 s of noise can have cost about 3 s. The two that ran beside almost no other case reported 0 and 0.5 s.
  The two with the most ran while the machine's CPUs waited 133 s in all for the host's. The loss may thus be real. It was not compared with the model's own step times.

MITgcm and ROMS were not run.

## `scaled-night`

[The settings](scaled-night.md#other-settings) of the rack failure and the two jobs are the earlier ones. The others have the default faults: one host fails during a save. The default shape, `presave`, had two presaves.
Runs at 833bab35 had 10 CPUs, and those at 302d3b88 had 6 or 7. All ended with the reference's output.

| Setting | Commit | Commits | Aborted cuts | Restarts; faults | Holds | Redirections | Reported goodput |
|---|---|---|---|---|---|---|---|
| The defaults | 833bab35 | 4 | 0 | 1; 1 | 2 | 2 | 0.52 |
| A rack failure | 833bab35 | 5 | 0 | 2; 2 | 3 | 4 | 0.47 |
| Two jobs | 833bab35 | 8 | 0 | 2; 2 | 0 | 7 | 0.57, 0.85 |
| `SHAPE=wide RANK_MIB=128` | 833bab35 | 5 | **29** | **2; 1** | 3 | 5 | 0.46 |
| The same | 302d3b88 | 5 | 1, by the job's end | 1; 1 | 1 | 6 | 0.62 |
| The same | 302d3b88 | 5 | 1, by the job's end | 1; 1 | 1 | 5 | 0.62 |
| `SHAPE=wide` | 302d3b88 | 5 | 1, by the job's end | 1; 1 | 1 | 6 | 0.58 |

**The run with 29 aborts.** A host failed at 125 s, and the job restarted at 135 s. From 168 s on, checkpoint 4 aborted again and again, because host-33, a former spare, could not write the image of rank 13.
The job restarted a second time, and then committed twice. Only the first 85 characters of the first nine messages were kept, so the error and the second restart's reason are unknown.
A full disk is likely: in the two later runs of that size, most hosts used 320 to 370 of their 440 MiB after a commit. No commit between the two versions is meant to fix this, so it counts as open.

Seconds until half, 90% and all of the hosts had saved, with the limit in parentheses, at 833bab35:

| Setting | First full save | Last committed save | Restore after the last fault | Step: quiet, mean, slowest 1% |
|---|---|---|---|---|
| The defaults | 7.1, 15.5, 39.4 (4.4) | 4.5, 9.3, 20.7 (2.4) | 0.9, 0.9, 0.9 | 0.71, 0.80, 1.1 |
| `wide`, 128 MiB | 8.6, 24.8, 60.9 (5.9) | 3.3, 12.4, 24.1 (2.2) | 1.1, 1.2, 1.2 | 0.76, 1.82, 11.0 |
| A rack failure | 8.9, 11.1, 59.7 (5.5) | 3.2, 7.3, 22.6 (2.2) | 1.4, 7.3, **45.9** | 0.80, 1.77, 15.1 |
| Two jobs | 6.3, 13.3, 20.6 (3.6) | 1.8, 3.4, 7.8 (1.4) | 0.8, 0.8, 0.8 | 0.73, 0.86, 1.1 |

The last host of the restore after the rack's failure took 46 s, for a reason that was not examined.

# Baseline

Commit `a849e88` is the first in which the whole job runs end to end and `bench/night` exists. Later versions are
measured against it:

```sh
git worktree add /tmp/baseline a849e88 && make -C /tmp/baseline build
make night NIGHT_FLAGS="--gang /tmp/baseline/bin/gang"
```

Use the current benchmark for both, alternately. It drives the binary only through its command line.

## First figures

On 12 vCPUs of a shared KVM guest (AMD EPYC, Linux 6.18), one run each. The product binary of the first row was
built at `4b95d3d`, four commits earlier. A full night of the baseline was not run.

| Benchmark | Result |
|---|---|
| `night --duration 20s`, seed 1: a crash, and no noise yet | Goodput mean 0.817, worst 0.710. Output identical |
| `night --duration 100s --seed 4`, one job on another machine of 8 vCPUs: a crash, and no noise on a rank | Goodput 0.772 and analytics 0.97. Commit `e6c80af` had 0.948 on a third machine, where the crash probably met another phase of the interval |
| Pause of the first checkpoint of a 256 MiB rank | 1.6 s |
| Pause of the first checkpoint after a restart | 1.15 s |
| `episodes --scenarios outside --duration 100s`, 16 episodes | 16 named, none falsely; 6 ranks moved; 5 restored, p50 3.0 s |

That version of `episodes` timed an episode from its planned start, so its times can be too long.

## Against the baseline and the first release

`bench/speed` with a rank of 1 GiB, as [performance.md](../docs/performance.md#a-rank-of-1-gib) describes. Each pair of commits alternated three times on one otherwise idle machine, so compare only
within a pair. The baseline takes no early first checkpoint, so the second pair ran without the wait for it in `warmUp`. Cells give the median and range, in ms.

| Measure | Dirty | 31b3b2c | cf4df8e | a849e88 | b528f77 |
|---|---|---|---|---|---|
| Pause | 1% | 11 (8-15) | 13 (11-20) | 48 (37-67) | 17 (11-20) |
| Pause | 100% | 104 (83-130) | 97 (83-124) | 236 (198-254) | 127 (116-159) |
| Time lost | 100% | 115 (93-186) | 100 (56-258) | 226 (223-284) | 143 (138-229) |
| Save rate, MB/s | 100% | 557 (265-628) | 486 (361-523) | 994 (804-1,102) | 330 (323-356) |
| Blackout | 1% | 37 (34-38) | 43 (40-48) | 104 (102-122) | 48 (39-59) |
| Blackout | 100% | 498 (494-508) | 478 (462-582) | 3,080 (2,633-3,094) | 703 (643-752) |
| Whole migration | 1% | 574 (518-664) | 1,031 (869-1,079) | 1,174 (1,000-1,438) | 1,087 (1,063-1,156) |
| Whole migration | 100% | 733 (716-814) | 846 (836-1,006) | 5,795 (4,989-6,328) | 1,179 (1,069-1,268) |
| Crash to the next step | Both | 807 (706-976) | 1,294 (1,210-1,454) | 1,548 (1,373-1,713) | 1,490 (1,170-1,814) |
| Launch across hosts | | 230 (179-247) | 221 (212-252) | 222 (188-404) | 240 (210-345) |
| Step across hosts, ratio to `mpirun` | | 1.05, 1.05, 1.04 | 1.02, 1.08, 1.04 | 1.05, 1.04, 0.99 | 1.05, 0.97, 1.01 |

Four figures are worse than in the first release. Their causes are not isolated.

- **A restart takes 0.5 s longer for each GiB.** Saved pages now [leave the page cache](background-transfers.md), and [the page hash](page-hash.md) costs 0.19 s of CPU time for each GiB. The
  restart takes about as long as the disk needs for the image. In one pair of runs on 205654c it took 1,044 ms, and 760 ms without the eviction. Two more pairs exceeded the
  experiment's timeout of 30 s for a run, of which this pair needed 27 s.
- **A pre-copy takes 0.1 to 0.45 s longer**, while the job runs. It is paced, and measures its cost first.
- **The pause at 1% is 3 ms longer, and the blackout 6 ms.** The cause is unknown.

With 1,200 hosts, in four alternations, the last of 40 jobs was placed after 0.40-0.57 s at 31b3b2c and 0.38-0.64 s at 205654c. It ran after 0.59-0.83 s and 0.76-1.00 s.

The baseline's save rate counts from the end of its longer pause, and exceeds half the disk's measured rate, so the two rates may not measure the same work.

Other comparisons with the first release, each from the runs behind the named section of performance.md:

| Measure | First release | Now |
|---|---|---|
| Saves on a limited link, `local`: disturbed ratio | 0.810, 0.846, 0.843 | 0.977, 0.984, 0.990 |
| The same: lost beyond the pause, % of a save | 14-93 | At most 8.9 |
| `small`: lost, % of a save; seconds for each GiB of a host | 73-89; 6.0-6.9 | 52-59; 6.1-8.1 |
| Eight jobs on shared CPUs: first saves, s; held jobs | 3-6; none in two runs | 10-17; four in one run |
| Recovery in `small`, s | 6.6, 15.6 | 5.7, 6.4 |
| Restart of a surviving rank of 7 GiB from a slow disk, s | 31.8, 31.8, 32.0 | 16.4, 15.5, 15.6 |
| Zones: step in a CPU storm, ratio | 1.06-1.13 | 1.00-1.03 |

The job directory, in seconds:

| Each rank | `gang` | First release |
|---|---|---|
| Writes 8 MiB to its own file | 0.058 (0.035-0.164) | 0.99 (0.66-1.66) |
| Writes 256 MiB to its own file | 1.53 (0.61-4.56) | 28.1 (23.0-51.8) |
| Writes 8 MiB of one file through MPI-IO | 0.128 (0.099-0.228) | 1.28 (0.80-1.93) |
| Writes 8 MiB in interleaved records of 8,000 B | 0.202 (0.176-0.405) | 4.36 (2.51-6.47) |
| Reads 32 MiB of another host's file | 2.32 (1.91-2.95) | 2.13 (1.88-2.59) |
| Reads 8 MiB of another host's records | 2.12 (2.08-2.79) | 5.47 (3.76-8.20) |
| Has 8 MiB fetched by `gang fetch` | 2.08 (1.93-2.49) | 2.09 (2.08-2.09) |

Small calls, in ms:

| Each rank | `gang` | First release |
|---|---|---|
| `write 20000 100`: flushed log lines | 46 (45-48) | 925 |
| `update 10000 4096`: read before write | 87 (78-102) | 3,172 |
| `reread 16000 8192`: read a file back | 98 (90-111) | 830 |
| `reread 128 1048576` | 80 (74-388) | 146 |
| `create 1000 100`, in one directory | 656 (281-734) | 508 |
| `append 3000 100`: open, append, close | 780 (718-883) | 832 |
| `record 20000 800`: a shared direct-access file | 207 (184-219) | 1,566 |

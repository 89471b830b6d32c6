# Where the time of `scaled-night` goes

`bench/scaled-night/run` has the proportions of [the lab's job](full-size-job.md) on one machine: an image takes a tenth of the interval of 60 s on a normal link, a disk holds 3.1 to 3.3 images,
40% of the memory changes, and a step sleeps for 0.5 s and has eight collectives. Each run has two commits, a host failure during the third save, and two more commits. The ranks check their memory, and the output is compared with a closed form.

| Shape | Ranks | Hosts | Links, Mbit/s | Staging memory |
|---|---|---|---|---|
| `presave` | 12 of 352 MiB | 15 | 504; one has 168 and one 63 | 72 MiB |
| `wide` | 32 of 96 MiB | 36 | 145; three have 48, 29 and 14 | 52 MiB |

Times are seconds from the start of a phase. The limit is a host's mean stored bytes at the normal link's rate. *Waiting*, *link* and *CPU* are means until 90% of the hosts had finished: the share of the time after a host's own end,
the share of its link's rate in use, and the agent's cores. The stores are in a tmpfs, so no time goes to a disk. *Sent* is the traffic over the stored bytes, and *step* the mean step over the quiet one; a held job has none.

## Before any change: 63f684ac

One run of each shape with seed 1, on 8 CPUs of a shared machine. Both ended with the right output.

| `presave` | Limit | Half | 90% | Last | Waiting | Link | CPU | Sent | Step | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| First presave | 1.2 | 2.2 | 17.7 | 44.1 | 70% | 7% | 0.09 | 1.24 | 1.4 | Its replica host has the slowest link |
| Save 1 | 5.1 | 6.9 | 18.7 | 49.1 | 49% | 41% | 0.23 | 1.11 | 1.8 | Its own link is the slowest, and needs 41 s |
| Save 2 | 1.5 | 3.4 | 6.9 | 13.6 | 39% | 29% | 0.23 | 1.02 | | The same, 12 s |
| The restore | | 1.1 | 1.1 | 1.1 | 12% | 6% | 0.58 | | | No tail |
| Save 3 | 2.4 | 3.9 | 10.9 | 20.6 | 48% | 32% | 0.19 | 1.02 | 1.3 | The same, 19 s |
| Save 4 | 2.4 | 4.0 | 25.2 | 51.7 | 66% | 18% | 0.11 | 1.23 | 3.6 | Its replica host's disk was full, and the replacement was the slowest host again |

| `wide` | Limit | Half | 90% | Last | Waiting | Link | CPU | Sent | Step | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Save 1 | 5.6 | 10.8 | 22.7 | 56.9 | 46% | 29% | 0.10 | 1.07 | 3.0 | A slow replica host, which was never replaced |
| Save 2 | 2.2 | 3.5 | 4.6 | 17.1 | 23% | 51% | 0.19 | 1.04 | | The same |
| The restore | | 1.2 | 1.3 | 1.3 | 15% | 3% | 0.19 | | | No tail |
| Save 3 | 2.2 | 3.6 | 9.3 | 23.5 | 55% | 26% | 0.11 | 1.09 | 1.0 | Another writer, with a normal link |
| Save 4 | 2.2 | 3.7 | 4.2 | 15.7 | 14% | 54% | 0.19 | 1.02 | 1.0 | As in save 1 |

| Whole run | Steps | Quiet step, s | Mean | Slowest 1% | Holds | Aborted cuts without a fault | Reported goodput |
|---|---|---|---|---|---|---|---|
| `presave` | 166 | 0.72 | 1.67 | 28.8 | 2 | 5 | 0.44 |
| `wide` | 141 | 0.76 | 1.28 | 4.1 | 2 | 0 | 0.67 |

- **It is the tail.** The median host needs 1.4 to 2.3 times its limit, and then waits. Between 49% and 73% of each save passes after the 90%.
- **A late transfer slows every step.** Past its deadline it keeps 4 MiB in flight, which overflows the queue of a slow link and gains no rate.
- **The leader does not remember a slow host**, and chose the slowest one as a replacement.
- **Five cuts aborted on one full disk**, on a host that had no more than its share of images.

## After [the work on the tail](save-tail.md): 26d420c9

Again one run of each shape with seed 1, both with the right output. Other changes landed in between: a presave now observes a sweep first, which is 9.6 s here, and saves more.
The seed now also fixes the placement, so all slow hosts have ranks. The slowest of `wide` had probably only received copies before.

| `presave` | Limit | Half | 90% | Last | Waiting | Link | CPU | Sent | Step | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| First presave, with its observation | 3.3 | 14.4 | 21.0 | 36.2 | 23% | 22% | 0.19 | 1.07 | 1.06 | Its own link, which needs 26 s |
| Save 1 | 2.7 | 4.0 | 9.0 | 23.0 | 45% | 41% | 0.20 | 1.02 | 1.03 | The same, 22 s |
| Save 2 | 2.4 | 3.4 | 9.2 | 20.9 | 49% | 35% | 0.18 | 1.02 | | The same, 19 s |
| The restore | | 0.8 | 0.9 | 0.9 | 10% | 5% | 0.59 | | | No tail |
| Save 3 | 2.4 | 3.6 | 9.0 | 20.8 | 46% | 40% | 0.25 | 1.15 | 1.02 | The same |
| Save 4 | 2.4 | 3.6 | 8.9 | 20.6 | 50% | 37% | 0.21 | 1.02 | 1.02 | The same |

| `wide` | Limit | Half | 90% | Last | Waiting | Link | CPU | Sent | Step | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Save 1 | 5.8 | 8.9 | 29.1 | 70.6 | 59% | 28% | 0.10 | 1.07 | 1.67 | Its own link, which needs 60 s, and a trial |
| Save 2 | 2.3 | 3.5 | 8.4 | 25.0 | 50% | 33% | 0.13 | 1.03 | 1.67 | Its own link, 24 s |
| Save 3 | 0.9 | 2.5 | 4.4 | 9.9 | 37% | 27% | 0.16 | 1.03 | | The same, 10 s |
| The restore | | 1.0 | 1.1 | 1.2 | 19% | 1% | 0.20 | | | No tail |
| Save 4 | 2.2 | 3.8 | 9.1 | 24.6 | 50% | 30% | 0.13 | 1.04 | 1.13 | The same, 23 s |
| Save 5 | 2.2 | 3.6 | 8.6 | 24.4 | 52% | 31% | 0.13 | 1.02 | 1.13 | The same |

| Whole run | Steps | Quiet step, s | Mean | Slowest 1% | Holds | Aborted cuts without a fault | Reported goodput |
|---|---|---|---|---|---|---|---|
| `presave` | 180 | 0.72 | 1.00 | 1.1 | 1 | 0 | 0.73 |
| `wide` | 161 | 0.76 | 1.34 | 18.6 | 2 | 0 | 0.63 |

The last host now takes 1.04 to 1.18 times the time of its own link, not counting the observation. The 90% of `presave` is its other slow host, whose link needs 7.2 s.
**The holds remain**, and `wide` as a whole gained nothing: its slowest link needs the whole interval for one image. In `presave`, that link needs 48 s, and the start and the observation take 15 more.

## Against 2566f39d

`SHAPE=wide HOST_COUNT=24 RANK_COUNT=20 RANK_MIB=64 SLOW_FACTORS=5 SLOW_SPARE_FACTORS=10`, with seeds 21 to 23, and 9181cf57 as the new version. Two runs went at once on the same 8 CPUs, each series alternating between the versions,
while a full test run raised the machine's load to between 50 and 200. So only large differences count. All six ended with the right output. The slow writer's link needs 28.5 s for the first save, and 10.5 for later ones.

| Seed 21, 22, 23 | 2566f39d | New |
|---|---|---|
| First save, 90%, s | 20.4, 48.7, 46.0 | 14.0, 17.7, 20.6 |
| First save, last host, s | 44.4, 191.9, 129.7 | 30.2, 41.1, **61.8** |
| Last save, last host, s | 23.0, 23.9, 23.0 | 12.2, 11.9, **22.7** |
| Step during the first save | 1.27, 4.60, 3.39 | 1.21, 1.26, 2.44 |
| Holds | 1, 3, 3 | 0, 0, **2** |
| Mean step, s | 1.43, 2.58, 2.13 | **1.66**, 1.19, 1.10 |
| Reported goodput | 0.55, 0.32, 0.36 | **0.48**, 0.65, 0.68 |

- With seed 21, the old version's first save had only 63% of the memory, and its second took 59 s. **The new one restarted once without a fault**, between two saves, when hosts could not reach each other for 12 s. The benchmark's own sampler stalled then too. The cause is unknown.
- With seed 23, the slow writer took twice its link's time in every save, which is the time of the slower spare host's link. It probably sent to that host: a writer that is known to be slow tries no other.
- One run of `presave` with 2566f39d and seed 11 had 27 aborted cuts and three holds. Its counterpart starved of CPU time and was stopped.

## Other settings

One run each, with the right output.

| Setting | Commit | Result |
|---|---|---|
| A rack failure: `SHAPE=wide HOST_COUNT=60 RANK_COUNT=48 RANK_MIB=64 RACK_COUNT=6 DISK_PERCENT=320 FAULTS="sleep=1 fail commit return commit commit rack commit commit"` | 8aeac78d | Five commits, no abort, three holds. The job ran again 16 s after the outage began. In the next save three replica hosts were full, for an unknown reason, and were replaced |
| Two jobs: `SHAPE=wide HOST_COUNT=32 JOB_COUNT=2 RANK_COUNT=30 SLOTS_PER_HOST=2 RANK_MIB=40 SLOW_FACTORS="3 5" INTERVAL_SECONDS=40 DISK_PERCENT=350 FAULTS="save fail commit return save coordinator commit return drain commit"` | 9181cf57 | 22 commits, no abort before the jobs' ends, three holds. It shared its CPUs with a fault campaign, so its times say nothing. **It had 27 redirections for slowness**, most between hosts with normal links |

# The CPU time of a save

## Problem

A save cost the sender 2.4 to 3.1 CPU s per GiB, and the receiver 1.4 to 2.0. The targets were 1.6 and 1.1, and **both are missed**. On a link of 10 Gbit/s the agent's CPUs,
and not the link, bound a save ([save-rate.md](save-rate.md)).

## Profile

`perf record -g` on the agents of `bench/speed memory --mebibytes 512 --dirty-percent 100`, on a loaded virtual machine with AMD EPYC (Zen 5) CPUs. Cells are percentages of one agent's samples.
*After* has the first two changes below; the others were not profiled.

| Part | Sender, before | After | Receiver, before | After |
|---|---|---|---|---|
| Disk: write, writeback, eviction | 22 | 8 | 31 | 16 |
| TLS, of which AES-GCM | 17, 10 | 18, 10 | 19, 15 | 19, 16 |
| Socket calls; over loopback, the sender's include the delivery | 13 | 12 | 10 | 12 |
| Page hash, before it used VPCLMULQDQ | 6 | 7 | | |
| Loading nodes | 6 | 6 | 5 | 4 |
| Go's `sysmon` thread, which polls every 20 µs | 6 | 7 | 7 | 8 |
| Capture | 5 | 4 | | |
| Collection | 4 | 3 | 8 | 5 |

The roofline with Go's TLS is about 1.0 and 0.6 s per GiB, from a stand-alone pipeline without tree, pins, collection or pacing. No remaining part has a fifth of the time.

## Changes, each beside its parent

`BenchmarkCheckpoint/link=loopback/ranks=1/dirty=100/streamed=true` saves 512 MiB on two stores in one process, with one disk. Cells give three runs, in CPU ms for both sides.
No idle machine was used: the first had 32 CPUs of which 20 ran other clusters, and the second a load of 50 to 200. **Only the direct writes' cost in rate exceeds the spread on the first.**
There, the first three rows ran together, alternately with the last three.

| Change | CPU ms | MB/s | Collection, ms | CPU ms on the second machine: parent; change |
|---|---|---|---|---|
| None | 1,791, 1,954, 1,850 | 915, 786, 891 | 337, 371, 345 | |
| Leaf nodes side by side | 1,860, 1,912, 1,847 | 903, 857, 900 | 339, 373, 333 | |
| `O_DIRECT` for batches without a node | 1,758, 1,777, 1,539 | **693, 592, 669** | 196, 269, 228 | |
| Batch buffers in huge pages | 1,886, 1,688, 1,580 | 526, 635, 696 | 318, 249, 221 | 1,500, 1,766, 1,753; 1,431, 1,525, 1,397 |
| Reads of 128 KiB below TLS, and socket calls past the Go scheduler | 1,797, 1,680, 1,467 | 596, 653, 740 | 272, 224, 223 | 1,540, 1,337, 1,541; 1,463, 1,514, 1,559 |
| One read for the base's leaf nodes of a write | 1,828, 1,620, 1,651 | 715, 803, 741 | 247, 232, 262 | 1,463, 1,514, 1,559; 1,340, 1,444, 1,368 |

On a cluster, all of them and the faster page hash together lowered the medians by 18% on the sender and 26% on the receiver, and raised the rate by 22% (docs/performance.md).

- **Grouping the nodes gains nothing alone.** It makes direct writes possible: every batch had four nodes, which pins and sweeps would then have read from the disk one by one.
- **Direct writes lower the rate of a lone image where CPUs are plentiful**, by a quarter alone and by a sixth with the later changes. ext4 serializes extending direct writes, so a file has one MiB in
  flight, where writeback had many. They were kept because an agent has few CPUs, and a host has several ranks. `dd` with one write in flight gave 1.2 GB/s at 1 MiB and 1.1 at 4 MiB.
- The last three changes each gained on one machine and not on the other. They were kept for the profile's evidence: page pinning took 2 to 5%, and a `read` for each record 12%. They need a measurement on an idle machine.

## Not built

- **Writing straight from staging**, the first plan. The copy into the batch is 2.5% of the sender's time, and without it `WriteAt` would wait for the disk and the link.
- **Merging queued direct writes** into one `pwritev`, or allocating ahead so that ext4 runs them in parallel. Try this first if a disk with a long latency bounds a lone rank.
- **A larger timer slack for `sysmon`.** Threads that it starts inherit the slack, and so would ranks.
- **Another cipher implementation.** In the stand-alone pipeline, VAES gained about 20%, for cryptography of our own.

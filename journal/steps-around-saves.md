# Steps during and after a save

## Problem

With 12 ranks on one machine of 32 CPUs, steps took 1.18 to 1.30 times plain MPI's around the first save, and up to 1.19 times for a while after a cut, in a memory-bound stencil.
The targets are 1.05 and 1.02. **Neither is confirmed, and that layout was not measured again.** The one attempt on an idle machine filled its disk, which had no room for two saves of 12 ranks of 768 MiB.

Everything below is `bench/saves/run` with two ranks on two hosts, each with one CPU for its rank and one for its agent, on ext4. The machine had 32 Intel Xeon vCPUs without performance counters, and a load of 15 to 190.
Its plain MPI drifts by 20%. It gives small pages to plain MPI, so `gang`'s huge pages make a quiet step 0.7 to 1.0 times as long. Every run ended with plain MPI's digests.

## Where a step's time goes

| Suspect | Finding |
|---|---|
| Write-protection faults | None if the values change: under 300 faults in a save. **One for each page that is rewritten with equal values**: 164,000 for two ranks of 384 MiB, after the second cut. Its save of 0.5 s then has steps 1.1 to 1.5 times as long, with the pause |
| Split huge pages | **Those faults split 84% of them, until a later checkpoint.** Fixed below |
| The first pause | 0.11 to 0.41 s, against 0.05 to 0.11 s later. The rank still has small pages, and staging memory is not yet resident |
| The collapse, and populating staging memory | They fill the agent's CPU in the first seconds, mostly with the first touch of pages that the hypervisor must supply. Steps took 0.8 to 1.3 times plain MPI's meanwhile |
| The agent's threads on the ranks' CPUs | 0.7% of those CPUs' samples in a run with three saves, which is the copy in the pauses |
| Memory bandwidth, cache, sibling hyperthreads | The computation takes 3 to 16% longer in a later save at 10 Gbit/s than before it, with the pause. Without counters these cannot be told apart. Twelve ranks and six agents on one memory bus should lose more |
| A raised CPU weight delays the tunnels of separate machines | A wrong guess for the quiet step of 744 against 586 ms. On nine machines the weight was normal in nearly all samples, and the tunnel waited about as long when it was raised. That step remains unexplained |

## Restoring split huge pages

A cut protects a chunk whose samples have not changed. A rank that rewrites it with equal values, such as a field at rest, or that reaches it late, splits its huge page.
The collapse ran only just after a checkpoint, and not after each.

| Option | Verdict |
|---|---|
| Repeat the whole collapse between cuts | It would collapse short-lived memory again and again, and freeze the rank for each new mapping. Not built |
| Unprotect a chunk once a third is written | The next pause would copy more than was estimated. Not built |
| Protect a few chunks first, as a trial | It avoids the faults, and delays every job's incremental saves by a cut. Not built |
| **Collapse a chunk once for each protection, when all its pages are written** | Chosen (beb17639). It changes no protection and no clean page. Searches become rarer with the time since the last protection |

| `constant 384`, alternating | Parent | With the change |
|---|---|---|
| Huge pages of a rank, 6 s after the second cut, in one and two of the runs, MiB | 60 | 382 |
| Step after that cut, against the step before it | 0.99, 1.02, 1.01 | 0.88, 1.10, 1.01 |

**The huge pages return, but no gain in step time shows.** One earlier run of the parent had 1.07, until the next collapse. A streaming stencil depends little on the TLB; [random reads](huge-pages.md) take twice as long with small pages.
So the faults and the split are a cause of slow steps after a cut, and are not shown to be the cause of the 19%. The faults remain, about 0.5 s per GiB, at cuts whose distance doubles.

## The CPU time of a save

`perf` on both agents, at 63f684ac, in ms for each GiB. The limit is a pass at one core's rate here: 12 GB/s from memory, 5.3 GB/s for the library's AES-GCM, and the kernel's socket copies as measured.

| Part | Limit | 10 Gbit/s | 500 Mbit/s |
|---|---|---|---|
| Capture | 180 | 260 | 260 |
| Page hash, copy into a batch, nodes | 90 | 650 | 780 |
| Checksum, TLS and socket of the sender | 400 | 1,110 | 1,320 |
| The receiver, with its disk write | 350 | 1,030 | 1,200 |
| Coder, both sides | 0 | 230 | 2,530 |
| Go's scheduler, pacing and probes | 0 | 260 | 1,600 |
| The sender's disk write, collection and the rest | 50 | 610 | 1,360 |
| Sum | 1,070 | 4,150 | 9,050 |

**A slow link doubles the cost**, which fits the agents' 0.5 cores at 55 MiB/s in [the full-size runs](full-size-job.md). The coder runs for every batch there, and the pacer's chunks and polls cost by the second.

| Change | By itself |
|---|---|
| Byte planes with AVX2 (1f88ef0c) | `BenchmarkCoder`: encoding 782, 940, 805 to 1,191, 1,323, 1,324 MB/s; decoding 1,480, 1,486, 1,364 to 2,583, 2,695, 2,662. In a save at 500 Mbit/s, the transposition fell from 1,470 to 270 ms per GiB |
| Prefetching the next page in the hash (3f4d5ae7) | Uncached pages: 7.2, 7.3 to 12.0, 12.7 GB/s. A distance of 2 KiB gave 12.3, 11.1, and 1 KiB 10.1, 10.9 |
| One allocation for a group of nodes (75e7b243) | `BenchmarkCheckpoint`, CPU ms: 1,321, 1,129, 1,414, 1,137 to 1,196, 1,098, 1,172, 1,092. Growth by `append` had allocated 80 MB per GiB |
| The batch's checksum while its pages are in the cache | 1,178, 1,197, 1,160, 1,131. No gain; not kept |
| That, and non-temporal stores into the batch | 1,090, 1,224, 1,093, 1,177. Within the spread; not kept |

All three, with [the cheaper bulk records](cheaper-moves.md), alternating under a load of 40 to 170:

| `stencil`, the second save | 63f684ac | 212c810c |
|---|---|---|
| Both agents at 10 Gbit/s, CPU s per GiB | 4.3, 4.8, 4.7 | 3.5, 4.5, 4.5 |
| At 500 Mbit/s | 8.6, 7.3, 9.6 | 8.1, 8.3, 7.6 |
| Its steps at 10 Gbit/s, with the pause, against those before it | 1.11, 1.24, 1.03 | 1.08, 1.05, 1.11 |

**The sum of the targets, 2.7 s per GiB, is still missed, and the gain of the whole is within this machine's spread.** No remaining part has a fifth of the time. On a slow link the largest are S2, at 0.8 s per GiB,
and the pacer with the scheduler, at 1.6 s. On a fast one, only writing straight from staging memory would remove another pass, for 0.2 s.

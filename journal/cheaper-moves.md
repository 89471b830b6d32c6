# Moves that end in time, and cost less

## Problem

On `dense`, most of the loss under heavy noise is moves of six ranks off a host that has lost 80% of all CPUs. At full size, none of six automatic moves finished before its noise ended.

## Where a move's time goes

`night --shape dense --runs moves`, with its load raised to 80%, on 32 AMD EPYC CPUs at 94e13b64. Seconds, in two runs of four moves. Until the freeze, the job loses 73% of each second.

| Phase | No second copy | With one | Limit |
|---|---|---|---|
| Until the rank is named | 0.45 | 0.45 | One slowed step, 0.2 |
| Until the move starts | 0.35 to 0.5 | 0.35 | 0 |
| Scan and first image, on the starved source | 0.4 to 0.55 | 0.2 to 0.4, once 0.95 | |
| Building the VMs, and loading the stable memory | 0.4 | 1.6 to 3.4 | 2.5 at the link's rate, and less from the destination's own disk |
| Blackout | 6.1, 6.8 | 2.4 to 2.8; 4.1 to 4.3 if the ranks' presave had not ended | The link: 4.1 or 1.65 |
| Lost in all | 7.4, 8.1 | 4.3 to 7.9 | 5.0 or 3.6, with the wait of 1.2 s for the end of a burst |

The source had 22% of its CPUs' time, and left a fifth of that idle. Its agent spent 22% in `sendmsg`, 11% in the delivery to the other namespace, 21% in AES-GCM, 10% in the copies of TLS, 11% in `process_vm_readv` and 6% in the pacer.

## The source's rate

Seven variants took turns in two series of 14 moves without a second copy, all with records of our own in place of those of TLS. The machine's CPUs often waited for the hypervisor's. Four early moves were aborted or split, and are left out.

| Variant | Transfer of 4.84 GB, s | State |
|---|---|---|
| AES-GCM of the standard library | 5.5, 6.9, 6.4 | |
| Vector AES-GCM, which all further rows have too | 6.3, 6.0, 6.7 | Removed with those records |
| Urgent frames bypass the pacer | 5.8, 5.7, 5.8 | |
| Three Go processors for each CPU | 6.2, 6.1, 6.6 | |
| **Both** | **5.1, 5.4, 5.4, 5.1** | Kept. The bypass needs a path of 400 MiB/s, so slow links keep their bounded queue |
| Pages are read after the pacer's grant, while they are in the cache | 6.0, 6.1, 6.3, 6.6 | Not kept |
| CUBIC instead of BBR | 5.5, 6.5, 6.2, 6.1 | Not kept |

**The wrong guess was that CPU time for each byte was the first limit.** The records alone gave blackouts of 6.7, 6.5 and 6.6 s against 6.8 and 6.1 s, and vector AES gained nothing beside the pacer either: the saved time became idle time.
Their gain is shown only in CPU time. Their share of the final 5.2 s was not measured.

| One connection over loopback, both ends, on a loaded Intel Xeon | CPU s for each GiB |
|---|---|
| TLS with batched system calls | 1.29, 1.29, 1.24 |
| Records that are sealed and opened in place | 0.98, 1.04, 1.05 |
| The same with vector AES-GCM | 0.94, 0.92, 0.90 |

On the EPYC, AES-GCM fell from 26% of the source agent's time to 13%. **Both lost all the same:** they need a record protocol and a cipher implementation of our own, and the project leaves encryption to maintained libraries.
2802aae5 has them, with keys from the TLS exporter and a test against the standard cipher, and 7d08bb49 removes them. The blackouts of the kept changes without them are [below](#results).
A first version with AVX-512 sealed 12.2 GB/s on the Xeon, against 7.4 for AVX2 and 5.3 for the library, but the EPYC lacks those instructions.

## Whether a long move starts

A rank of 8 GB on a link of 150 MiB/s needs 33 s for its stable memory and 20 s for the rest. The policy assumed 1 GB/s until a pre-copy had ended, priced only the blackout, and expected noise to last 25 s.

| Source of the link's rate | Verdict |
|---|---|
| The last save | It is paced, to a fifth of the link in `dense` and half at full size, and the first takes minutes |
| A probe at the start of the move | The starved source would make 10 Gbit/s look like 200 MB/s |
| The first move's own progress | That is the aborted move to avoid |
| **A probe between two of the job's hosts, once its ranks are large** | Chosen |

The first version took the best of three probes. On a fresh machine, whose agents were busy with first page faults, it took 10 Gbit/s for about 220 MB/s, and refused three moves that would have paid. An estimate that is too high costs one aborted
move, and one that is too low is never corrected. So a slow result counts only if the reading agent used less than half of its CPUs, and it is repeated. On hosts whose agent has one CPU, that discarded the first two of three right results, and in another run
a direct move began without any and was aborted after 2 s of its blackout. A probe without a result is now repeated every 5 s.

A move starts if its noise is expected to last twice its preparation. Strong noise is expected to last as long as the job's earlier episodes did. With ranks of 1.4 GB on links of 280 Mbit/s, which has the proportions of the full size, one move started 62 s into the job's first episode,
and took 44.7 s for a `T` of 42 to 44 s. Its blackout of 17.7 s was predicted as 17.8 s.

**95% of such moves cannot finish within their episode and pay.** Of log-normal episodes with a median of 90 s and a sigma of 0.7, 78% outlast a move of 53 s, and no later start improves that. Only a move that continues after its episode reaches more,
and it pays only if the noise returns. So it continues on a host whose noise has recurred, and is otherwise aborted, which is free.

## Results

`dense` with 2,550 steps and the new seeds 201, 202 and 203, on 32 EPYC CPUs. 2566f39d and the code of this page, without its own records and with all other changes up to 7d08bb49, took turns. Plain MPI met the same plans compressed into 20 s.

| Heavy noise | 2566f39d | Now | Plain MPI |
|---|---|---|---|
| Disturbed ratio | 0.864, 0.885, 0.942 | 0.932, 0.877, 0.914 | 0.449, 0.485, 0.499 |
| Quiet step, ms | 58.8, 61.6, 57.7 | 61.4, 54.8, 56.7 | 56.8, 63.0, 60.0 |
| All steps, s | 173.5, 177.5, 156.2 | 168.0, 159.3, 158.2 | |
| Blackouts of the same five moves, s | 7.4, 6.1, 2.6, 2.6, 2.4 | 5.8, 2.4, 2.1, 1.9, 2.2 | |
| Lost from their starts on, s | 8.2, 7.1, 4.7, 4.2, 4.8 | 7.2, 5.2, 4.1, 3.7, 4.4 | |
| Analytics | 0.19, 0.28, 0.28 | 0.19, 0.34, 0.24 | 0.23, 0.36, 0.39 |

Under light noise the ratios are 0.916, 0.971 and 0.992, against 0.780, 0.854 and 0.880 for plain MPI. 2566f39d did not run there.

**0.95 is missed, and the ratio's gain is within its spread:** two of three seeds are lower than before. The ratio follows the run's own quiet step, which drifts by 10%. Every move is cheaper, and all five blackouts are within 1.5 times the link's limit.
 The CPUs waited 198 s for the hypervisor's in the old run of seed 202, and 127 s in the new one of 203.

What stands in the way: 0.95 allows 7.5 s, and two moves at the link's limit cost 7.2 s. Besides, a `sort` on all CPUs of a host cost 3 to 6 s in two runs, beside the first save, which lasts 45 to 54 s.
It caused no move there; a loss of about 20% is near the least that pays within the expected 15 s. One such move started late in a light run, and was aborted when the noise ended.

One longer run at 92f58727 had 12,500 steps in 725 s, with the new seed 301 and its stores on tmpfs; 15 minutes exceed the time limit of that machine. **Its disturbed ratio under heavy noise was 0.952**, and 0.929 was reported.
It moved 24 ranks, and lost 10.5 s in blackouts, 8.7 in pre-copies, 7.9 in saves and 4.5 to undetected batch jobs. Analytics got 0.29. Neither plain MPI nor 2566f39d ran under that plan.

## Not built

| Option | Estimated gain | Objection |
|---|---|---|
| Keep an aborted move's preparation | One preparation, if the same host is hit again | With 256 hosts, a noisy one is hit about once an hour, by when the copy is several checkpoints old. It would hold a spare's slots or disk. In `dense`, moves are rarely aborted |
| Load the last of the stable memory during the blackout | 0.5 s for a move with a second copy | It shrinks as the source nears the link's rate |
| Read the blocks of an unfinished presave | 1 s, for a move in the job's first 20 s | They belong to no image yet |
| Third copies on a spare | 1 s for a move | They cost as much as a second full save |

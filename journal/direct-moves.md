# Moves under strong noise

## Problem

Real-time load takes 80% of every CPU of one host of `dense`, so the job loses 70% of its time until the host's six ranks have left. They have 4.8 GB, of which 1.9 GB
change every 150 ms. At 31a1c0f, whose moves are those of b55ae3e, a run of 79.4 s (seed 2, coverage 0.6, episodes of 20 s) had a goodput of 0.56, and lost:

| Detection | Until a move began | Pre-copy | Blackout | Checkpoint |
|---|---|---|---|---|
| 0.3 s | 6.7 s | **24.2 s** | 2.8 s | 0.8 s |

One pre-copy ran for 33.7 s, 21 s of them under its noise, and was then aborted. The other took 11.7 s for 2.9 GB, which is 2.8 times as long for a byte as the blackout. The probe predicted a
blackout of 8.0 s, and it took 2.75 s. The reason for all three is the same: while ranks run, the agent has two CPUs, of which the noise leaves 0.4. While they are frozen, it has 1.6.

All figures are single runs on 32 AMD EPYC CPUs of a shared server, whose quiet step varied from 56 to 110 ms.

## Options

| Option | Loss for one move | State |
|---|---|---|
| Pre-copy through the stores | 10.8 s after it has begun, or the whole episode beside a save | Kept for weak noise, where it costs little |
| Pre-copy in the order of writes | Hides one sweep, which is 0.15 to 0.75 s here | [Built later](ordered-precopy.md), for weak noise |
| Pre-copy from memory to memory | 2.9 GB at 0.4 CPU: 70% of 13 s or more, estimated from the blackout's CPU time | [Built later](ordered-precopy.md). It should pay for losses of 10 to 30% |
| **All memory in the blackout** (*direct*) | 8.8 s after it has begun, of which 7.6 s are the blackout; 10.1 s in all | Chosen from a loss of 1/3 on |
| Stable memory from the checkpoint's second copy | The source would send 40%: about 3 s, beside 2.5 s or more for the rest | [Built later](ordered-precopy.md#the-feed) |
| Real-time priority for the ranks or the agent | None | Rejected: the load stands for CPU time that no priority recovers |

A pre-copy of `S` bytes saves `S/r` of the blackout, and lets a loss `L` go on for `k S/r`. So the direct move wins if `k L > 1`. `k` was 2.8 without a save and above 8 beside one, and is set to 3.
A pre-copy costs nothing if the noise ends first, so a move is direct only if its whole blackout is expected to pay. It has no probe: after 2 s, the rate of its own blackout decides whether it goes on.

The link's limit is 4.1 s. The blackouts took 7.3 to 8.7 s, and 11.2 s once on a busy server, so the source's CPU time is the limit. In a profile of one rank, the agent spent 25% in TCP, 15% in AES-GCM,
13% in `process_vm_readv`, and 10% each on the save and on compressing host files.

## What each change gave

| Commit | Change | Result |
|---|---|---|
| 89b3312 | Direct moves, and a pre-copy that ends with its noise | **Nothing.** 2 of 12 moves completed; the others stood still until the noise or the job ended |
| 85fad48 | An overdue frame of a save no longer holds the link. Noise on most ranks moves all. The benchmark's manager has its own storage | 5 of 5 moves completed after the job's first cut, and **0 of 9** before it |
| 4063f5a1 | The overlay carries a process that has no tracking yet. An urgent writer has its own batches | Beside a presave, one rank on two CPUs began its blackout after 0.5 s, against not within 16 s; `dense` took 1.8 s, in one move |

- Under CPU noise the pacer's probes are late, so a save falls to 1 MiB/s. One of its 32 frames is then always overdue, outranked urgent frames, and waited for the rate. That was found by reading the code.
- A process gets its userfaultfd at its first checkpoint, which a presave delayed by up to 85 s. Only registered pages could be omitted, so a "direct" move copied everything. A goroutine dump showed it.
- Three rules were changed without a measurement of their own. A host that had slowed a rank was no destination for ten minutes while any batch job ran there, and none for 15 s at all, which cost 12 s in one run.
  Every fifth move waited until its noise had cost two blackouts; in the simulation, at most 3 of 30 moves that pay now wait.

## Wrong guesses

- The first suspect for the stalled moves was the store's shared write slots. Each writer has one of its own, so they only slowed it.
- The first local test of a direct move passed because it ran after the first checkpoint. A short run of `dense` is mostly before it.

## The source's CPU time

Stable memory now comes from the second copy. With real-time load on one host after the other, every 28 s, four moves lost:

| Move | Detection and decision | Preparation | Blackout | In all | The source also had |
|---|---|---|---|---|---|
| Before any save | 1.1 s | 2.0 s | 7.3 s | 9.7 s | The collapse of huge pages |
| During the first save | 1.1 s | 5.5 s | 5.1 s | 9.7 s | That save |
| After a commit | 0.9 s | 2.4 s | 2.7 s | **5.4 s** | |
| Of ranks that had moved since the commit | 8.5 s | 1.9 s | 4.9 s | 12.2 s | A spare that was [refused as slow](noise-that-hides.md#the-spare-host-that-was-refused), and a wait for the earlier moves' costs |

The physical limit of the third is the link: 2.5 s for the stable memory at a loss of 73%, and 1.6 s for the changing memory, so 3.4 s after the decision. With the second copy on the destination it is 1.6 s.
The fourth sends everything, at 84% of the link's rate.

| Change | Result |
|---|---|
| An urgent transfer's window is 20 ms of its rate, not 4 MiB | Blackouts of 8.1, 9.1 and 8.0 s, against 10.6, 9.6 and 8.6 s, alternately, before the first save |
| The VMs are built 0.3 s after the noise is named, and only the blackout waits for 1.2 s | The move begins 0.9 to 1.1 s after the noise, against 2.0 s |
| No re-pin if all ranks' cores are noisy | None in these four episodes |
| The collapse of huge pages is suspended | It took 17% of the source agent's time in a profile of two ranks on three CPUs. Their blackouts went from 6.8 and 8.2 s to 5.5 and 6.7 s, on a shared machine and not alternately |
| The allowance for moves follows the costliest of them | The fourth move would not have waited. Not measured |

The wrong guess was the window. A frame holds its part of it while it waits for a CPU, so 4 MiB in two periods of the load gave 0.5 GB/s, just what was measured. But the window was worth only a tenth. The source is bound by its CPUs:
in that profile a GB took 2 s, of which AES-GCM and TCP had a quarter each, copies within TLS 15% and `process_vm_readv` 12%. While the VMs were built, TLS handshakes and a presave took 13% each.

## Still open

[goodput-under-noise.md](goodput-under-noise.md) continues with saves during a move, and with ranks that move twice.

- A pre-copy starts even if it cannot end before the noise is expected to. On [slow links](full-size-job.md) none of four did. That was not repeated with the pre-copy from memory to memory.

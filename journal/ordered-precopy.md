# Pre-copy from memory to memory, in the order of writes

## Problem

A pre-copy passed two stores, and left all changing memory to the blackout. A [direct move](direct-moves.md) sent the stable memory too, from the host with the least CPU time.

## The feed

The destination reads the changed pages of large mappings from the running rank, through the overlay that the blackout already used. The source lists protected pages in batches. Each later
image names the listed pages that are still protected, and the destination keeps only those. Neither side has to know what the other has received: a page that is missing from either set is read again.

A list in the image would have been simpler, but it cannot skip what is rewritten before its turn, which once cost a move 21 s ([rounds](precopy-rounds.md)).

The cost is that these pages are in no image, so the next checkpoint saves them. Pages that equal the last checkpoint stay in the image, and the destination asks that checkpoint's second copy for them first.
A direct move of 768 MiB, 40% dirty, then sent 309 MiB in its blackout. That was a build with all moves direct and no noise. The gain under noise was not measured here. Before the first completed
save or presave, a direct move still sends everything.

## Finding the order

| Option | Verdict |
|---|---|
| Protect all changing memory, and poll for written pages | 250 ms of faults per GiB, which is more than the whole target. Not built |
| Synchronous protection | It gives the exact order, but [makes system calls fail](short-pauses.md#synchronous-write-protection) |
| Send the newest chunks first, in a fixed order | Hides half a sweep at best. Not built |
| **Sample 256 bytes of each chunk's first and last page** | Chosen. A chunk is protected and sent once both have changed, so only chunks that are rewritten before the freeze take faults |

The round ends when every chunk has been swept, or when the rank rewrites more sent bytes than new ones. Each batch needs a freeze of 1.8 ms, because direct I/O writes a pinned page without a fault.
The first version took a batch at every poll of 5 ms. The interval of 40 ms is calculated, not tuned: it balances those freezes against the batch that is left to the blackout.
Comparing `rchar` in `/proc` would avoid most freezes, but misses the agent's own writes into a rank.

## Results

`speed memory --layout contiguous --phases migration` at 1cff60d8, against the same commit with the feed and this round disabled. Alternating runs on 32 CPUs, with stores on tmpfs, a loopback link and three other
benchmarks at once. The first run without the feed reached its time limit. The feed and the order were not measured separately.

| Changing memory, sweep, CPUs of a host | Build | Sent in the blackout, MiB | Blackout, ms | Time lost, ms | Duration, ms |
|---|---|---|---|---|---|
| 1,946 MiB, about 1 s, 3 | Without | 1,946, 1,946 | 766, 883 | 793, 892 | 1,308, 1,457 |
| | With | 414, 667, 61 | 283, 343, 93 | 568, 412, 254 | 2,157, 1,926, 1,840 |
| 307 MiB, about 0.5 s, 2 | Without | 307, 307 | 198, 266 | 386, 276 | 769, 982 |
| | With | 31, 35, 34 | 70, 125, 86 | 353, 510, 297 | 1,293, 1,381, 1,451 |

The roofline is a blackout of about 40 ms, where the link is as fast as the writes. While the rank runs, the source has two CPUs, and two of the large runs probably fell behind for that reason. The target of 0.25 s for 3 GiB
is missed. The small case gains nothing in all, so the threshold of 200 ms may be too low. Not measured: a limited link, what the full link costs the ranks' messages, a rank of 8 GB, and a real model.
A model whose sweep takes 150 ms, as in `dense`, can gain no more than that.

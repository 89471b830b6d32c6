# Keeping huge pages through cuts

## Problem

A step that reads a million random words of 1 GiB took 54 ms with small pages and 25 ms with huge ones. Under `gang` only the changing 40% were huge, after the start and after every later
operation. The kernel collapses no write-protected page, and the cuts protected the stable 60% before the background collapse reached them.

## Options

| Option | Verdict |
|---|---|
| Protect no chunk before it is huge | A host without free huge pages would never get incremental cuts. Not built |
| Unprotect, collapse, and count the chunk as changed | The next cut copies all stable memory, and may overflow staging memory. Not built |
| **Unprotect, collapse, protect, and compare a hash** | Chosen. It reads each chunk twice in the background, and stops the rank once for each 512 MiB, because direct I/O may have pinned an unprotected page |
| Synchronous protection, which splits nothing | [Rejected](short-pauses.md#synchronous-write-protection) |

A write to a protected huge page splits it. That slows every access for a whole interval, and saves a copy of 0.3 ms. So such chunks now count as hot, unless they are more than an
eighth of all, as in a sparse writer. The eighth is an estimate, and this rule has a test but no measurement. A [load](fast-loads.md) allocates huge pages by itself.

## Results

`speed memory --layout contiguous --gather 1000000 --sweep-steps 20`, 1 GiB, 40% dirty, one run each on four shared CPUs, before loads used huge pages:

| | Huge, after cuts | Huge, after a move | Step after cuts, against a plain process with huge pages | After a move |
|---|---|---|---|---|
| a8b703d | 40% | 40% | 28.0 against 25.1 ms | 32.5 |
| 51f876d8 | 100% | 100% | 18.7 against 18.2 ms | 23.2 |

On 32 CPUs with 768 MiB, beside three other benchmarks, the share was 100% with and without this change, in three and two runs. There the collapse ended before the second cut, and the load
of the move had huge pages. So the change matters where cuts come early or the collapse is slow. Steps took 20 to 33 ms under `gang` and 20 to 30 ms in the plain process with huge pages.
That spread can neither confirm nor refute the target of 3%.

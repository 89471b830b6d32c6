# The hash that decides whether two pages are equal

## Problem

A writer drops a page whose hash equals that of the base's page at the same offset. The hash was XXH3-128, on the assumption that
equal hashes mean equal pages except with a probability of 2^-128. XXH3 makes no such promise. Pages that differ only in 16 small
counters, 64 bytes apart, collide among a few million samples. With such a pair, a restart restored the older page, and the job's
output file held it too. No scrub could notice.

## Options

One core of an AMD EPYC (Zen 5) while other cores were busy, 4 KiB pages in the cache, the range of three runs:

| Option | GB/s | Bound | Verdict |
|---|---|---|---|
| XXH3-128 | 70 | None | Wrong results |
| Compare bytes when XXH3 agrees | Not built | Exact | Reads the base from disk for every page that was written but is unchanged, and `ListChanges` would read data instead of nodes |
| SHA-256 | 1.2-1.5; 0.45 without the SHA instructions (one run) | Cryptographic | A core for each 10 Gbit/s, and 6 s for a rank of 8 GiB at every save and restore |
| BLAKE3 | 1.4-1.6 | Cryptographic | A page has only four chunks, so its wide vector code does not help |
| BLAKE2b | 0.51-0.55 | Cryptographic | Slower |
| Poly1305 | 2.8-3.0 | About 2^-95 for a page | Slower than GMAC |
| **GMAC** | 5.3-6.0 | 257/2^128 | Chosen for pages. It is in Go's standard library |

## Choice

A universal hash needs a key that the data does not depend on. Each lineage already had a random 64-bit ID that is part of every
reference and that no program sees, and blocks are only ever compared within a lineage. The key is derived from it, so there is
no new state to store or distribute.

Nodes contain the hashes of pages, so their contents do depend on the key. They get SHA-256, and are 1.6% of the bytes. Host files
get SHA-256 too, because their digests are compared between hosts and jobs, and each host computes them once.

Pointers and digests keep their 128 bits and have no flag for the kind of hash. A block that fails the new hash is tried with XXH3,
which is all that stores of the first release need. Their pages never compare equal to new ones, so a page that was written since is
stored once more.

The cost is 0.19 s of CPU time for each GiB that is saved or loaded, against 0.015 s. None of it is in the pause.

## A faster GMAC

Once a load used huge pages, the hash was its largest cost. The library reduces after every eight blocks and multiplies one at a time. A page has a fixed length, so a table of
the key's 256 powers leaves one reduction, and `VPCLMULQDQ` takes two blocks. On one Zen 3 CPU that gives 15.3 to 15.9 GB/s, against 4.8 to 6.0 (`BenchmarkPageHashAndGMAC`, three runs).
The values are the same, and a test compares them for every bit of a page. The table takes 4 KiB for each lineage in use. Other CPUs keep the library.

# Layout and collection of the checkpoint store

## Problem

A host holds 68 GB of images (17 million pages), and the agent has 64 MiB between checkpoints. An
index with 32 bytes a page would need 530 MB. An image with 1% changed should cost about 1% of a
full one, may store at most 1.2 times the changed bytes, and has thousands of successors.

## Options

Only the last was built. The others were rejected by arithmetic and are not measured.

| Option | Why not |
|---|---|
| Content-addressed blocks with an index | The index is too large for memory, and on disk it costs a random read for each page. |
| One file for each generation, compacted by the writer | Copying live pages uses up the 20% allowance. At 1% dirty, hundreds of files stay live. |
| Reference counts, or a tree diff at each release | Needs a second mechanism for crashes, aborted writers and partial fetches. |
| **Pointers into identically named sparse segments, and an amortized sweep** | Chosen. |

## Choice

A 48-byte pointer holds a block's position, address, 128-bit [hash](page-hash.md) and data page count. Since the
address is valid on every host, a replica stores a batch with one `pwrite` and keeps no index.
Successive writers of one process append to the same segment, so a rank has one file and a pin needs
one `fdatasync`. A restart, a migration or 64 GiB of appended data starts another file.

The tree has a fanout of 64 and compresses paths. Without compression, each small file of a job
directory would cost several nodes; with it, 640 distant pages need 11. Stored bytes for each changed
byte, on 512 MiB with unaligned runs of 64 KiB: 1.016 all dirty, 1.040 at 40% and 1.103 at 1%.

A sweep marks the blocks of all pinned and open images and punches holes in the rest. It reads every
node (1.6% of the image), so it runs only once disk use is 1.5 times the estimated live data. That
makes its amortized cost proportional to the bytes written. The same sweep cleans up after crashes.
`TestResourcesStayBounded` keeps disk use within twice the data, in one segment file.

Collection of one generation of 512 MiB on both hosts, one after the other, took 230-370 ms all
dirty and 620-830 ms at 40% (three runs each, ext4 with `discard`). The scattered case is slower
because it punches thousands of holes. It runs in the background; `Pin` waits only for an overdue sweep.

Completeness is never stored. After a restart of the process, the first pin verifies every block.
Each pin also verifies a rotating part of the image: at least 1 MiB, and everything in an hour. Any
damage makes the next fetch verify the whole lineage and heal it from a recent peer.

## What failed

- Reads cache the addresses that they verify. A read could thus vouch for pages whose write had not
  yet marked the segment dirty, and a pin would skip the sync. The mark now precedes the write.
- One lease for each segment protected streamed blocks. A migration's second round replaced the lease
  of the first, and a sweep freed the first round. Each writer now has its own lease.
- A short write on a full disk leaked its pages, and a single forced sweep ran before the failed writer
  had released the rest. Every lineage with garbage is now swept for a minute after a full disk.
- Eight deliberate defects checked the tests: no sync of segments, of their directory or of the pin
  record, loaded segments taken as clean, no scrub, and sweeps that ignore writers, fetches or cached
  addresses. Three escaped at first, one because its test raced with the asynchronous `OnDamage`. Each
  now fails a test.

## Audit of crashes and damage

| Assumption | Finding | Fix |
|---|---|---|
| Pins verify every copy | A suspended or finished job takes no pin, so damage, a lost pin record or an older disk went unnoticed | The leader has each holder pin again, with the other as its source: after an hour, daily, and after the agent restarts |
| A scrub of an idle image covers all of it | It began where the last one had stopped, and ended at the image's end | It starts at the beginning |
| A scrub reads the disk | It read the page cache, which can hide damage until the next boot | A scrub after an idle hour drops the cache first |
| A new process sees earlier writeback errors | Not if its predecessor received them. The pages stay cached as clean, pass verification and sync without an error | Opening the store drops the cache |

A scrub inside the store was the first plan. It cannot find a pin that the store has forgotten. The scrubs of a running job still read through the cache.
The order of syncs for segments, directories and records, and of the floor before a sweep, was reread and needed no change.

## Limits

- Segments are sparse, so their apparent size says nothing about disk use.
- A segment file remains while it has one live block. Each restart or migration can add one to a rank.
- If a job's pin record is damaged, the blocks that exist at that time stay until the job is removed.
- Memory with 68 GB of images is not measured. The node cache is limited to 7 MiB.

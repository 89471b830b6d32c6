# Replication of images

## Problem

Replication should reach 80% of the slower of link and disk. One connection between real machines
carries 53 MB/s with a round trip of 3 ms. The same path must serve a migration's 25 ms blackout.

## Design

A writer hands each batch to the local disk and to the replica at once, on up to 33 pooled connections.
Batches grow from 128 KiB to 1 MiB, so a small image also spreads over many connections. `Replicate`
then asks the replica to pin. The replica compares the tree with those that it has, and demands only
the missing blocks, in batches. This one protocol covers a failed stream, a new holder and repair.

Writes are buffered, so a migration's destination reads from memory and nothing syncs in a blackout.
Writeback starts after each large batch, and at most 128 MiB are dirty. Concurrent pins of a job share
one write of its pin record.

## Method

`go test -run XXX -bench . ./internal/storage/store`, on 4 virtual AMD EPYC cores. Both stores share those
cores and one ext4 disk, and use mutual TLS over loopback. The "shaped" link adds 3 ms and the rate of
53 MB/s to each connection in user space. Other work loaded the machine and its disk heavily, so the
table gives the range of three runs. Separate machines are not measured.

| Measure, 512 MiB | Loopback | Shaped |
|---|---|---|
| Roofline: hash, one core | 4.1-6.5 GB/s | |
| Roofline: two copies with direct I/O, synced | 471-878 MB/s | |
| Checkpoint on both hosts, all dirty, streamed | 213-295 MB/s | 317-383 MB/s |
| The same without streaming | 172-315 MB/s | 260-290 MB/s |
| The same, streamed, loopback limited to 1 Gbit/s by `tc tbf` | | 107-113 MB/s |
| Checkpoint, 1% dirty, streamed | 36-41 ms | 46-55 ms |
| The same without streaming | 43-58 ms | 110-113 ms |
| Checkpoint of 32 ranks of 256 KiB | 46-82 ms | 61-79 ms |
| Fetch to an empty host | 596-766 MB/s | 528-549 MB/s |
| Read from the page cache | 5.8-8.2 GB/s | |
| Migration round, 1% of 128 MiB, first write to last read | 6.8-8.3 ms | 15-19 ms |

With the link as the limit, a checkpoint reaches 85-90% of its raw rate. With the disk as the limit,
80% is not shown: the table has 33-58% on loopback, and a run on a quieter machine had 551 MB/s
against 735 MB/s (75%). That run used 3.3 of the 4 cores, so the processor was nearly the limit.
A checkpoint with 1% dirty takes 1-3% of the time of a full one; syncs and the scrub are fixed costs.

## Attempts

`pwrite` took 42% of the CPU time, and the sending and receiving of TLS about 27%. Each variant below
was a change of a few lines in package `vfs`, which was not kept. They ran alternately, three times,
all dirty and streamed on loopback. The disk roofline in the same rounds was 516, 455 and 511 MB/s.

| Variant | MB/s | CPU seconds |
|---|---|---|
| **Buffered** | 379, 478, 418 | 4.2, 3.6, 4.1 |
| Buffered, with a mutex for each file to avoid spinning on the inode lock | 460, 357, 464 | 3.7, 4.6, 3.7 |
| The same, evicting pages after writeback | 338, 311, 355 | 3.7, 4.0, 3.8 |
| `O_DIRECT` for batches of 512 KiB or more | 320, 308, 293 | 3.4, 3.6, 3.3 |
| `O_DIRECT` with `fallocate` ahead | 350, 328, 322 | 3.1, 3.1, 3.3 |

The guess that direct I/O would win was wrong. It saves up to a fifth of the CPU time and is slower, and
a migration would have to read its pages back from the disk. The mutex made no difference above the noise.

One change did gain. A fetch tries each batch locally first, which read and hashed the holes between
batches that had already arrived. One `SEEK_DATA` before the read, measured with the mutex in both
variants, took a fetch from 389, 378 and 444 MB/s to 517, 565 and 565 MB/s.

## CPU time

With one housekeeping CPU, the sender is 98% busy. Its shares: page cache and writeback 40%, encryption and its copies 17%, TCP 15%, hashing and
the base's nodes 14%. Milliseconds for 1 GiB in writes of 1 MiB, from a C program on one CPU, two or three runs:

| Method | Wall | CPU |
|---|---|---|
| Buffered | 436-482 | 342-422 |
| **Buffered, after `fallocate` of each batch** | 332-438 | 221-252 |
| `O_DIRECT` from huge pages | 547-637 | 85-111 |
| `O_DIRECT` from small pages | 1085 | 237-281 |

That explains the earlier loss of direct I/O: its buffers had small pages. It would still need nodes in separate, buffered files, since a pin and a
sweep read 4096 of them per GiB one by one, and every survivor of a crash would read its image from the disk. It is the next step if one CPU must
carry more than 600 MB/s. Testing for present pages before descending into the base cut a replica's pin of 1 GiB from 232 to 50 ms (one trace each).
A mutex for writes and fewer deadline updates were not measured by themselves.

Three CPUs instead of one gave 1098 to 1226 MB/s. The baseline, which ran on the ranks' CPUs too, is about 1.5 times as fast as one CPU.

A read that downloads no longer waits for the disk, and a restart fetches only after it has loaded. Before, a restart ran at the pace of its own
disk, or behind a repair that did. A restart of 8 GiB, all dirty, took 8.1 s with the wait (one run) and 4.9 to 5.5 s without it.

Not tried: kernel TLS, which these kernels lack, compression, and skipping the replica's second read of demanded blocks.

# The blackout of a migration

## Problem

The target is 25 ms + 1.2 T, where T is the link time of the bytes that keep changing. A rank of 1 GiB with 40% dirty stood still for
2.5 to 3.1 s, with T = 0.12 to 0.15 s. The last round went to staging memory, through the source's store, over the link, through the
destination's store and into the VM, in three steps that did not overlap. Beyond 128 MiB, each store also waited for its disk.

All figures are from `bench/speed`, with a rank of 1 GiB, on the 8-CPU machines of docs/performance.md. Variants ran alternately.

## Choice: an overlay

The last image leaves out the changed pages of large anonymous mappings. The destination reads them straight from the frozen VM, with 16
requests of 512 KiB in flight on the store's connections. The image is still a valid base for the next checkpoint, because the tracker
goes on counting the omitted pages as changed. So an abort loses nothing, and the source stays intact until the commit.

Pre-copy protects and copies a chunk unless more than 11/16 of it changes. That threshold is where a write fault (about 1.3 µs) costs as much
as the transfers that it saves at 10 Gbit/s; it was calculated, not tuned. The other chunks are left out, and the destination only allocates
them. A round is repeated if it took at least 1 s and at most half of its predecessor.

| Build, each adding to the one above | Blackout at 1%, ms | Blackout at 40%, ms | Duration at 40%, s |
|---|---|---|---|
| Start (4b95d3d) | 201, 185, 206 | 2524, 2827, 3066 | 7.5, 8.5, 8.4 |
| The agent on housekeeping and lent CPUs (431fb97) | 206, 229, 220 | 2808, 2954, 3250 | 6.0, 7.5, 7.8 |
| Overlay, omission in pre-copy and repeated rounds (47c4aa9) | 91, 100, 97 | 280, 356, 393 | 2.1, 3.3, 3.0 |
| Cached mapping flags (0344572) | 69, 61, 78 | | |

The three parts of the overlay commit were not measured separately.

Two later changes have no gain above the noise. Sending 16 TLS records with one system call gave 308 and 399 ms at 40%, against 433 and 407.
Deferring the store's collection removes a sweep that a trace showed inside the blackout, yet at 1% the blackout was 61 to 71 ms with it, and
39 to 70 ms without it on other machines.

## Post-copy lost

Commit 700ef70 has it, and 5884e11 removes it. The destination resumes at once. A userfaultfd fetches the batch of each page
fault, and four workers continue upwards from the latest fault, which approximates the access order within an array.

Job time lost in ms, with the blackout in brackets. Only two runs of each were made, and one of post-copy at 100%.

| Dirty, time of one sweep, link | Overlay | Post-copy |
|---|---|---|
| 40%, 1 s, loopback | 493 (408), 493 (404) | 3063 (164), 2526 (157) |
| 40%, 50 ms, loopback | 1104 (393), 472 (354) | 3910 (751), 3640 (734) |
| 100%, 1 s, loopback | 887 (860), 955 (841) | 3574 (285) |
| 40%, 1 s, 2.5 Gbit/s | 1527 (1492), 1553 (1466) | 2903 (178), 2568 (182) |

The guess was that post-copy would win with a sweep of 1 s, by hiding the transfer behind the computation. It can hide at most one sweep, and
it must allocate every page while the guest waits, where the overlay writes into pages that pre-copy has allocated. That is the probable cause. These
machines are harsh on a first touch of memory (CRIU's first dump of 8 GiB took about 20 s longer than its second), and two earlier runs with a 50 ms sweep lost only 1455 and 1658 ms. On bare metal
the gap would be smaller; that is not measured. Post-copy has other costs too: it needs `/dev/userfaultfd`, it yields no huge pages, and a
failure of the source after the commit rolls the job back. The prototype killed the VM on a fork or an unmap.

It also had a bug that cost a round of measurements. A userfaultfd polls as an error until its handshake, and Go's poller remembers that.

Replaying inbound streams was not built.

## Compression does not pay

Blocks of 512 KiB from the `float64` field of a 2-D wave equation, on one core of a loaded machine, three runs:

| Method | Ratio | MB/s |
|---|---|---|
| s2 | 1.00 | 3014-4784 |
| zstd, fastest | 1.00 | 1621-1933 |
| Byte shuffle, then s2 | 1.35 | 426-449 |
| Byte shuffle, then zstd | 1.45 | 281-287 |

Only a shuffle gains anything, and this scalar one is slower than the 1.3 GB/s that the overlay moves with two cores. It would shorten a blackout
by at most a quarter, on links below about 2.5 Gbit/s for each spare core. Zero pages are already holes in images. Compression was not built
into the product, so this is an estimate, and not a comparison of two builds.

## Streaming the last image

An early trace at 1% showed 7 ms to freeze and capture, 3 ms to write the image, 9 ms to open it and list its changes, 18 ms to resolve job files beside a sweep, 3 ms to commit and 7 to 15 ms to
reconnect and resume. The overlay took 23 ms for 6 MiB. New TLS connections were the first suspect, but a trace showed none in the
blackout. Smaller and preallocated buffers were the second, and were not kept: the blackout of 64 MiB at 20% was 50 to 143 ms with them and
46 to 103 ms without, on a loaded machine. The first touch of 16 sets of cold buffers, in both agents and the kernel, remains a candidate.

The destination read the last image's tree level by level, in nine round trips, and its first write waited for the writeback of some old batch. The source
now streams new blocks to the destination, small writes wait for no disk, and a pre-copy opens the overlay's 16 connections. From the end of the capture
to the start of the load, a trace showed 12 ms before and 4 ms after, both on a loaded machine. The connections had taken 16 ms of a blackout in which
pre-copy had sent nothing.

## What remains

A blackout of 29 ms at 1% had 8 ms to freeze and capture, 3 ms to write and stream the image, 5 ms for 6.5 MiB of overlay, 4.5 ms for the rest of the
load, 2 ms to commit, 5 ms to place, reconnect and resume, and round trips.

For large overlays, all four CPUs of the two hosts are 90% busy. Go's AES-GCM, which does not use VAES, takes a third of that, the copies in and
around `crypto/tls` a tenth, and TCP a quarter. That is about 2 GB/s with two CPUs on each side.

A migration of 8 GiB on a machine with 31 GiB made hosts unreachable for seconds, and the job restarted twice. Two VMs and two staging pools
need more than 32 GiB, so lack of memory is the likely cause, but it is not confirmed. On a machine with 125 GiB, four such moves in two runs
completed with no restart. The run that went to its end verified the guest's memory.

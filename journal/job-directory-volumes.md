# Job directory: data on the writer's host

## Problem

Every written byte went to one server, and was stored under its lock. 256 ranks that wrote 8 MiB each stopped for 9.5 s. On four separate
virtual machines, 24 ranks that wrote 256 MiB each stopped for 23 to 52 s. A write needs a place that grows with the hosts, and the cut, the
migration and the restart must each know where that is.

## Who holds the data

Only the last option was built. The others were rejected on paper.

| Option | Assessment |
|---|---|
| Stripe all files over the hosts | Every write crosses a link: 256 MiB from each of 6 ranks take over 10 s at 100 to 150 MiB/s |
| One image for each rank, which moves with it | The simplest control plane, but every move depends on all that the rank ever wrote, and the commit record doubles |
| One volume for each host, and a host without ranks stays in the job until the next commit | No work in the migration. But the job would depend on a host that its ranks have left, which is the noisy or the draining one, and the leader, the drain and the failure detector would each need a new kind of member |
| Immutable images that the leader carries from commit to commit | Needs pins that outlive their generation, and a separate compaction to bound their number and their garbage |
| One volume for each host, which its last rank takes along | Chosen. A volume exists only where ranks run, so no protocol gains a member |

A volume holds *objects*: what one host wrote to one file, at the file's own offsets. The server maps byte ranges to objects, and an unmapped range is in
the server's image. A tree of the first release is therefore a valid tree with no extents. Two hosts may hold the same page with different bytes, so
volumes are merged by copying whole objects, and never pages. Merging is part of writing a snapshot: the image with most of the bytes is the base, and objects
that lie over another image are copied. That one mechanism bounds the images after both moves and restarts.

A move copies only the difference to the committed image. The destination reads the rest from that image's holders, whose pins last until a
later commit, which includes the destination's own copy. The blackout grows with what the host wrote since the last pre-copy round, and the
prediction of a move's cost does not include the volume.

## Shared files

| Option | Assessment |
|---|---|
| All hosts write at once, and timestamps order overlapping writes | An MPI message orders two writes within microseconds, and clocks do not. A wrong order would be silent. Not built |
| The same, with a restart when two writes overlap | Programs in which every rank writes the same header would restart without a fault. Not built |
| Leases on fixed blocks | Records of a few kilobytes put every host into every block. Not built |
| Leases on byte ranges, with predicted ones | Chosen. After two equal distances, one request leases the next 1,024 records |

A recall takes all of a host's ranges of the file, which needs no second kind of recall. Range requests wait behind other calls, or each `open` of a late
rank would undo the grants before it.

## Measurements

`night --shape small --runs files`: 24 ranks on four separate virtual machines, slowest rank, in seconds. Each line is another series on the same machines,
so differences below a factor of two are within their drift. [performance.md](../docs/performance.md#the-job-directory) has the last series.

| Build | 8 MiB in rank files | 8 MiB in records of 8,000 B | Reading such records | Fetch of 192 MiB |
|---|---|---|---|---|
| One server (three runs) | 0.49-0.75 | 2.4-3.5 | 3.5-4.8 | 1.4-2.1 |
| Volumes and range leases (one run) | 0.08-0.11 | 0.28-0.39 | 5.5 | 2.8 |
| With read-ahead at a constant distance, 8 connections to a peer and 32 reads in flight for the output (three runs) | 0.03-0.32 | 0.30-0.52 | 2.1-2.3 | 1.7-2.2 |
| With the guest's cache and one `pwrite` for an unaligned range (three runs) | 0.04-0.16 | 0.18-0.41 | 2.1-2.8 | 1.9-2.5 |

The changes within one line were not measured apart.

- Reading got slower at first. A block now takes two round trips, and a reader of every 24th record had no read-ahead. It still fetches whole blocks of
  256 KiB, so each host reads the whole file.
- Reading from all holders at once only repaired what the distribution had cost. The client's link is the limit, so connections from the client to every
  holder were not built.
- The first write of 256 MiB took about 4 s in every run, and the second 0.6 to 1.9 s. The page cache shows the same order on one machine, 1.08 and 0.09 s,
  because these machines return free memory to their host. That the agent pays for it on two CPUs, where six ranks would on six, is a guess.

## What needed care

- The server's snapshot and a volume's are not simultaneous. `gang put` runs during cuts, so it writes to the server, and the server reports no object as
  unused until its own snapshot has ended.
- An object is never truncated. A reader that the server has sent to it would otherwise see zeros that the file never had. It finds the data or no
  object, and then asks again.
- A cut does not stream a volume while it writes it. Snapshots of a volume are written in order, so a blackout would wait for that paced stream.

## Shared inputs

The store keeps jobs apart, and pins, repair, verification, drains and the recovery after a restore all work on job records.

| Option | Assessment |
|---|---|
| Blocks addressed by content, across jobs | Needs an index on every host and reference counts across jobs, and shows one user what another has. Not built |
| Copy the file from an earlier job's image, inside the cluster | Uploads once, but stores once for each job. Not built |
| An unlisted job record for each large file | Chosen. All of the above works unchanged |

Jobs name the file by its digest, and not by that record's ID. The job can then exist before its inputs, so no input is ever unreferenced while it is
needed, and a new upload heals the jobs of a lost one. Each file costs a record and a commit, hence the threshold of 16 MiB, which is a guess. Two client
processes that submit the same new file at once both send it, and the first commit stands.

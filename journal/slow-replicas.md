# A slow path to a replica host

This is the first design. [The present one](save-tail.md) decides earlier, and can undo its decision.

## The problem

In [the second full run](full-size-job.md#the-second-full-run), half of the 256 hosts had finished their presave after 79 s, and 90% after 104 s. The last took 473 s. The job was held before its first full checkpoint,
and a host failure then rolled back ten minutes. The last host sent 11 MB/s, and retransmitted 14% of that. Plain TCP from it reached 17 MiB/s to its replica host, and 154 MiB/s to another.
The replica host's CPUs were 40% stolen by its hypervisor. Nothing was silent or lossy enough for a quarantine: it answered every ping, and the ranks' small messages got through.

A commit waits for the slowest of hundreds of paths, and the leader keeps each replica host so that saves stay incremental. So the same path would have delayed every later cut.

## Options

| Option | Result |
|---|---|
| Abort the cut and avoid that host, as for a silent replica | Not built. An abort releases what all other hosts have sent: on nine machines, the save after an abort sent 5.7 GiB a host instead of 3 |
| End the presave at 90%, and leave the rest to the pause | Not built. The disk would absorb it, but the commit still waits for the same path |
| Send to two replica hosts, and take the first | Not built. Both would share the writer's link, which is the limit when the writer is the slow side |
| **Redirect the one writer while the cut goes on** | Chosen |

Only the coordinator can tell that a host is slow, by comparing it with the others. Its rule uses only what reports had already: the bytes that each host has transferred.
The new replica host needs the whole image, so the rule compares the projected remaining time with the time of that, and not with a fixed ratio. It cannot tell which end is slow, which is why it demands a factor of two, and redirects a writer once an hour at most.

## What a review found

Each has a script in the coordinator's `testdata/slow_replica`. None could commit a checkpoint with fewer than two copies, because the holders are the stores that confirmed their pins.

| Case | Effect | Rule |
|---|---|---|
| A host's first report of a save has no byte count, because its sampling timed out | All bytes since its store opened counted as this save's, so healthy hosts looked slow and sent whole images | Such a report is ignored |
| The leader has recorded a move that the coordinator has yet to learn of, or has no host that is not avoided | The writer was redirected to itself, or to a host that had just failed a save | It keeps its replica host |
| The new replica host's disk hangs | The next attempt avoided only the old one, and a second timeout restarts the job | It avoids both |

## What it gains

`night --runs idle --ranks 5 --hosts 5 --spares 0 --rank-mib 256 --dirty-percent 40 --shared-link none --link 400mbit --slow-link 30mbit --interval 10m`, on a busy machine, in alternating runs:

| First save, s | Runs |
|---|---|
| 2afc15d3 | 81.8, 81.4, 81.4 |
| With redirection | 18.7, 18.2, 18.6 |

A save without a slow host took 9 s. In that test the slow host was redirected as well, needlessly, because its acknowledgments share the slow link.

At full size, ten writers were redirected in two presaves. They finished after 132 to 308 s, where their progress had projected 220 to 330 s. Two gained nothing or lost, so their own machines were the slow end.
The last host took 3.1 and 2.9 times the median, against 6.0 without redirection, on other machines.

## What went wrong

- **It made the full runs worse.** The new replica host was chosen by its number of copies, and got a third image on a disk for two. A full disk aborts the whole cut. Three causes added up: concurrent requests got the same host;
  an image whose preferred host was avoided chose before the later images were counted; and the space check used the previous checkpoint's size. Now the leader offers only a host with three times the images' size free, the request changes nothing in its state,
  and a host takes one writer's images in a cut. On such disks, most slow writers therefore stay slow.
- A review found three more: a first report without a byte count made healthy hosts look slow; a writer could be redirected to itself during a move; and a timeout of the save did not avoid the new host.
- The simulation reports no progress, so it never redirects. Scenarios of the coordinator and a test of the worker cover the protocol.

# Publishing files while a job runs

## Problem

A flood forecast's first hours were invisible until its last had ended. A loop of `gang fetch --checkpoint` paused the job, rewrote 410 MiB three times with nothing changed, and
delivered one file at 10 of its 100 MiB. Consumers in forecast suites wait for a marker file, and then read the data.

## What selects and orders the files

| Option | Why not |
|---|---|
| Compare each checkpoint with the previous one | The previous one is released at the commit, and the comparison gives no order |
| Order by modification time | Ranks stamp it with their hosts' clocks, `cp -p` sets any value, and a rename keeps it |
| A log of closes beside the image | A second thing to save, roll back and trim |
| **A sequence number in each inode and directory entry** | Chosen. The image alone says what is new and in which order, and the leader stores one number for each job |

The kernel sends `RELEASE` after `close` has returned, and the client delays it further. So a marker that rank 0 writes after a barrier can reach the server before another host's
data is closed. `FLUSH` is synchronous, and is now a round trip for a written file of a publishing job. It fixes the position, and the last `RELEASE` makes the file complete.

## A file that is opened again

"Never ahead of a file that was closed before" and "never an open file" contradict each other once a closed version is overwritten before any checkpoint has it. The options:

| Option | Result |
|---|---|
| Keep the closed version by copy on write | Volumes overwrite their objects in place, so this is a second storage design |
| Let later files wait | A model that defines its history file, closes it and reopens it for the whole run would publish nothing, and its first message would deadlock |
| Publish the open file at once | An hourly rewrite of a restart file would often show half a version |
| **Wait 30 s, then publish it as it is** | Chosen. The 30 s are measured between cuts, so a slow publication cannot make a brief rewrite look long |

An append needs none of this, because the closed version is a prefix. An empty closed version is ignored: ROMIO creates a file, closes it and opens it again.
For the same reason, `O_TRUNC` must not reach the server as a truncation of its own, which it did under a lease.

A file that is closed twice around a marker cannot be both before and after it. Staging all files first reduces that window from the copying time to a few renames.

## The log

The job's log stream would have been the obvious source for `sbatch -o`. But scripts read their own log, and submitit appends to the same path with `srun --output`. As an ordinary file of the
job, the log rolls back with the cut, and both work. Replacing it atomically broke `tail -f`, so a log whose old contents are a prefix is extended in place.

At first each publication staged the whole log and compared it with the file, and a growing log asks for one every few seconds.

| Option | Result |
|---|---|
| Send what follows the previous publication's size | The writer cannot repair a log that the user has truncated or removed |
| The writer reports the size of each log that has the job's mark | The marks are extended attributes, or need the input ID, which only the stream has |
| **The writer's record has each log's size and time. It reports those that match, and the export sends the rest if the job has only appended since** | Chosen, for logs of at least 1 MiB, since the record costs a sync |

A log that changes between that report and its extension fails the publication, and the next one sends all of it. The final output is always whole, so it cannot fail that way. So is a log that the job opened with `O_APPEND`
and without `O_TRUNC`, which goes the way of a shared log and hashes its whole tail.

The time from the commit to `output_published` for one new line in a log of 259 MB, in ms. Three alternating runs of six publications, on four CPUs of a busy machine with a local disk:

| | Median of each run | Worst |
|---|---|---|
| Whole log | 807, 699, 698 | 1,056 |
| Its end | 33, 35, 32 | 168 |

The log was exact after a move and a crash of the job's host.

## Early cuts

A cut that commits during a publication releases the image that is being read. Unchanged blocks survive in the next image, but the end of a log does not, so with a cut each second a long copy could
fail for ever. An early cut therefore waits for the previous publication; a periodic one never does.

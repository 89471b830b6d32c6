# Resuming a job that has ended

## Problem

A time limit, a memory kill or a cancellation replaced the job's checkpoint with its output, so hours of saved work were gone. The
leader also ended a job 30 s after a stop request, whatever its coordinator was doing: 400 MiB of files at 10 MiB/s were dropped
with no message. A killed client left its job queued for 6 hours. A restore forgot jobs that had ended since the backup.

Except for the figures below, the options were compared by reasoning, not built.

## Two saved states

The output must contain what the SIGTERM handler wrote, and a resume must not.

| Option | Verdict |
|---|---|
| Only the cut, with no SIGTERM | Programs that write a restart file on SIGTERM under Slurm would not |
| The cut's ranks with the final directory | A mix of two moments, which breaks P1 |
| A new `output` field | Every reader of `checkpoint`, and records of the first release, would need a second case |
| `checkpoint` stays the output, and the cut moves to `retained_checkpoint` (chosen) | Readers do not change. The retention floor is the older generation, and repair keys images by generation |

A resume exchanges the two and keeps the output until the next commit, so a resume that is canceled in the queue loses nothing. Both
get the output's ID: clients remember by ID which output they wrote, and a reused ID would make `gang wait` skip the final one.

Every unsuccessful job keeps its cut, also after the program's own error, since the cause may be a mounted file or a bad host. The
price is disk space for 7 days. Eviction under disk pressure was left out because it deletes confirmed work.

## The order of the cut and SIGTERM

| Option | Verdict |
|---|---|
| Start the cut early by its estimated duration | The estimate is poor exactly when a job has just written much, and the last minutes are repeated |
| SIGTERM right after the capture, saving in the background | A failed save cannot be repeated once the ranks have exited |
| Freeze at the limit, save, then SIGTERM (chosen) | No work is lost. The hosts are held for one more save |

The 400 MiB case took 45.3 s for that cut and 0.07 s for the output, which shares its blocks. The grace period needed two changes in the worker.
The hold would freeze a handler after one short interval. And a rank that obeys SIGTERM resets streams that another host has yet to check.

## Timeouts

A longer fixed timeout only moves the loss to larger jobs. The leader now times out only a coordinator that has not begun to end the job,
and the coordinator's save timeout counts from the last byte that the host wrote or sent.

An upload is a lease that the client renews. The receiving agent cannot tell instead: it learns the job's ID only with the first
megabyte, and the client may move on to another host.

## Restores

Refusing `gang restore --finish` while hosts hold unknown jobs would make the loss loud but not prevent it. Instead the two holders of an
unfetched output keep a copy of the job's record and return it. Agents never see the environment of other hosts' jobs, so a recovered job
cannot be resumed.

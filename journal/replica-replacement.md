# A replica's fault concerns one image

## The problem

A job of the brief has 256 replica hosts, and any error of one aborted the cut. The abort released the pins on all hosts, so all sent their images again: over two minutes at [full size](full-size-job.md),
where the slack is half a save. The next plan avoided the host for only 30 s, less than an attempt takes, so two full disks could hold a job forever. [Redirection](slow-replicas.md) handled only slowness,
only for all of a writer's images at once, and kept its own record of replica hosts beside the plan's.

## Options

| Option | Result |
|---|---|
| Keep the abort, and keep the pins | Built as a fallback, below. It repeats the pause and all changes since, and the kept images take the space that a full disk lacks |
| The writer answers its step with the images that lack a copy, and a second step sends them | Not built. The replacement would start only after the writer's slowest image, and slowness would still need `Redirect` |
| The writer asks the leader | Not built. Only the coordinator knows that the job is waiting for the same host, and can compare writers |
| **The writer reports each unfinished copy, and waits for `Redirect`** | Chosen. One mechanism serves full, dead, silent, slow and hung replica hosts |

The coordinator's `replicaTable` is the one record of a running step's replica hosts. A worker has its part of the table, and the leader gets it back as `current_replicas` after a presave.
Each choice is named by the sequence of the command that made it, so a delayed report or `Redirect` has no effect, and a report that lags shows a lost one. The holders in a commit are the stores that confirmed their pins.

A cut still aborts if no other host has room, or if a fourth host fails for one image, which points to the writer. The abort is kept for the first case because it leads to the local save and to the release of third copies, which make room.

A host that fails after it has [confirmed a copy](bug-commit-names-replaced-replica.md) needs [a further step](bug-confirmed-replica-aborts-cut.md) for writers that have answered. The rules for slow paths have been [replaced](save-tail.md).

## Disk space

A presaved image, and the newest image of an aborted cut, is *provisional*: open in the store's memory, and in no pin record. A write that finds the disk full drops all of them, and an aborted one is kept only while the store uses less than the free space.

With images of size M, a host has 2 M of the checkpoint. The cut adds its changes C, and a presave P of which every page may be replaced, each for the host's own ranks and for the copies that it receives. That is 2 M + 2 (C + P), and the guide's disk has 4 M at least.
So a host presaves only while C + P fits half of its free space. With 40% of the memory changed, and for the first full cut, that always holds. Ranks that rewrite everything get little or no presave, which would have been wasted on them.

## Numbers

| Case | Before | After |
|---|---|---|
| One of six replica hosts fills up, with 650 MiB of images | 1,290 to 1,400 MiB sent, and an abort | 714 MiB, no abort |
| On a holder after a cut with a presave, for a rank of 400 MiB | 1.2 to 1.5 images | 425 MiB |
| A restore beside a holder that is down | 11 s | 1 s |

The later ones are from a heavily loaded machine, and none is from full size.

## Wrong guesses

- Dropping the other pins of the same generation, as the review proposed, would have dropped a committed image: a volume's presave between cuts uses the generation of the committed cut. It also misses a presave that changes nothing, whose pin only raises the generation of the previous checkpoint's image.
- Judging each image was not enough for slow paths. In `scaled-night`, a path ten times slower still finished last in every save, after 27 s against 7 s: the margin of two, which protects a slow writer from sending whole images, outweighed its remaining time.
  The margin now applies only to a writer that has neither sent nor received another image in time.
- Releasing the presave at the commit does not make the guide's size suffice, because the peak comes before the commit.
- Ending a full replica's stream lease once was not enough. A batch that was still in flight renewed it, and protected the partial image for two minutes, in 1 of 20 runs of a test.

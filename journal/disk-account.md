# One account of disk bytes

## The problem

Five rules used five sizes, and admission used none. None counted a copy that was planned and not yet written. Seven reproducers in `test/regression/limits` showed the results:
jobs that failed on restores without space, repairs that filled the disks of other jobs, and a job of 48 ranks that never committed again after the loss of a rack.

## The design

Each host reports its free space, and with it the bytes of each job in its store. A job's *charge* on a host is its peak there: the images that its checkpoints keep, its repairs in progress,
and what its next cuts add. Then

    room = free - sum over jobs of max(charge - stored, 0)

A save lowers `free` and raises `stored` alike, so the room stays the same during a save, and a late report does no harm. A job that takes no cuts has no charge, and counts by `free` alone.
Charges derive from the records, plans and repairs, so a new leader has them at once. The only new stored field is the size of a job's changes.

| Option | Verdict |
|---|---|
| Twice the memory limit on each of two hosts, as a review proposed | Not built. It refuses every job on the disks of `scaled-night`, 3.2 to 3.6 images, on which the job runs |
| Capacity minus charges, without bytes for each job | Not built. It takes garbage and unknown jobs for reusable, and counts shared blocks twice |
| Measured sizes, with a guess until the first measurement | Chosen |

The guesses are 1.5 times the memory limit before the first cut, and changes of half an image before the second. With whole images as the guess, a disk of 3.2 images would have no room after each job's first cut.
On a smaller disk than the documented one, the limit is scaled down to a quarter of the slot's share of the free space plus the running jobs' images. With all stored bytes as the base, the inputs of queued jobs could keep each other waiting forever.
A guess that only a running job can correct must not stop it from running. The first version broke that rule [twice](bug-recovery-waits-for-estimated-changes.md).

Placement, moves and repairs refuse a disk without room. A cut's plan never does, because a wrong estimate would hold a job forever, whereas the store refuses what really does not fit.
A job that restarts keeps its claim on its previous hosts, even where estimates overcommit them, or two jobs would wait for each other.

The agent's two flags remain. They concern files and logs, whose future size nobody knows.

## What the simulation found

Its images now have sizes, and its disks capacities. At 2566f39d, 51 and 113 of 120 seeds of the two scenarios fail. The first version of the account passed all reproducers, and still failed in these ways:

| Failure | Change |
|---|---|
| With no spare disk and all memory rewritten, copies that were charged for their later cuts left no room for the last one | If a plan overcommits a disk, it is made again for the next cut alone |
| The only room was on the last image's own host | Another copy goes there, and leaves it its host |
| A repair before a restart, and the restored image, made three copies, and only two were known | If the job lacks space, the restoring host becomes a holder, and another copy is released |
| A recovering job got third copies for another rack, in the room that its rank needed | They wait for 10 s, and need room beside the free slots |
| Copies filled the disk of the spare host | They prefer hosts on which the free slots keep their room |
| For a second after a commit, the report lacked the new images, and their room looked free | The record counts, not the lesser of both |
| A rank moved to a holder without room for its changes | A move needs that room, less what the holder is charged for |

## The documented size

An image takes 1.016 times its memory on disk, because of its index. Ranks that rewrite all their memory between cuts, two hosts, one rank each:

| Limit, MiB | Array, MiB | Peak, MiB | On four times the limit |
|---|---|---|---|
| 256 | 236 | 981 | Commits |
| 256 | 244 | 1,014, and 13 of headroom | No second checkpoint |
| 1,024 | 1,004 | 4,105 | No second checkpoint |

Four images of a rank that uses over 98.4% of its limit exceed four times that limit, whatever the leader does. The guide therefore says 4.1 times, plus 512 MiB for the headroom and the libraries.
On that size, the last row commits with no aborted cut, with 1,024 MiB of staging memory and with 128. One earlier run with 128 timed out on an overloaded machine.

## The loss of a rack

`scaled-night` with 48 ranks on 60 hosts, on tmpfs and 4 shared CPUs, never committed again after the loss of a rack. It now ended with the right output in both of two runs, and no disk had over 214 of 248 MiB in use after a commit.
The second run, at a load average above 300, also restarted three times without a fault, because hosts could not reach each other for about 10 s.

## Cost

`BenchmarkDiskAccount`: 88 jobs of 1,024 ranks on 1,200 hosts. Milliseconds in the leader, three alternating runs on 4 CPUs of a loaded machine.

| Phase | 2566f39d | With the account |
|---|---|---|
| Placing all jobs | 438 to 527 | 551 to 756 |
| Their first plans and commits | 378 to 483 | 493 to 547 |
| Their next ones | 383 to 412 | 505 to 596 |
| Ten seconds in which every job's memory changes twice a second | 242 to 262 | 919 to 1,024 |
| The same without a rack | 552 to 687 | 1,058 to 1,308 |

Charges are computed only for jobs that have changed, when a decision needs them: about 35 ms for all 90,000 ranks. A report has only the jobs whose bytes have changed.

## What remains

- The account has no future files, and no input that is being uploaded. The guards of package `diskspace` bound those.
- A job whose changes jump from little to everything can find its disk full of other copies. It then restarts elsewhere or waits, and loses an interval.
- A restore may begin before its host has freed the previous checkpoint. On a disk that needs that space, this costs a restart, but no work.

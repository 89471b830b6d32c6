# The lab's job at its full size

## Questions

256 ranks of 8 GB need 2 TB of memory and about 5.7 TB of disk. One machine with 125 GB holds a dozen such ranks, so only separate machines can answer:

1. Does one job of 256 ranks of 8 GB, 40% dirty, save, move, ride through an outage and recover with default flags? At what goodput, beside plain MPI under the same noise?
2. First, on six machines: is a machine of 3 cores, 12 GiB and a 32 GiB disk enough for one such rank, its staging memory and both copies of two checkpoints? That is the smallest that could be, and it sets the cost of the first question.

## Sizing, on six machines

`night --shape full --ranks 3 --hosts 3 --spares 2 --duration 6m --interval 3m --runs night:heavy`, at 869561b. The tunnels carried 158 to 248 MiB/s.

| Machine | Result |
|---|---|
| 3 cores, 12 GiB | Too small. The rank and 4.5 GiB of staging memory exhausted the machine, which showed [a bug](bug-host-out-of-memory-fails-job.md) |
| 4 cores, 16 GiB | 3 GiB stay available. The pauses were 0.3 to 0.6 s, and a recovery took 7 s after the failure was noticed |

- A host with its own rank and another's copy filled its 24 GiB of free disk, while a pre-copy pinned an old image. The next write to the job directory failed, and the job restarted.
- The presave and the save are paced to end at their deadline. So the work at risk was nearly a whole interval when the host failed: 174 s of 180.
- Three pre-copies ran for 33 to 90 s, and none finished.

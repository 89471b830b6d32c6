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

## The first full run

`night --shape full --duration 8m --episode-duration 90s --runs noise:heavy` at 8d6c882, with default flags, on 262 machines of 4 cores, 16 GiB and 25 GiB of free disk. It ran once, and used about 580 core-hours.
With all hosts sending at once, the slowest tunnel carried 19 to 36 MiB/s, a fortieth of 10 Gbit/s. A single transfer got 45 to 200 MiB/s. The faults were injected by hand.

**The job did not finish, and its output is not verified.** It saved, moved, rode through an outage and recovered once each. Then the disks filled.

| Event | Result |
|---|---|
| Launch | The first step ended 38 s after the submission; plain MPI took 25 to 30 s, mostly to touch its memory |
| First full checkpoint | 2.1 TiB. The pause was 4.1 s. After the presave, the save took 203 s, and the job was held for 3 s |
| A host is cut off for 15 s | No restart; one step took 19 s |
| A host is cut off for good, during a save | Evicted after 60 s. The other 255 hosts kept 1.2 of 2.0 TB in memory. The lost rank loaded for 178 s, at 43 MiB/s, on a machine with 54% steal time. 286 s of work and waiting were rolled back |
| `gang migrate` of one rank | 83 s, with a blackout of 15 s for 3.0 GiB; 18 s were predicted |
| Automatic moves | None of four pre-copies finished. Their noise ended, or the outage aborted them, after 34 to 147 s |
| Steps 1 to 270 | 345 s, with the outage and the presave. Plain MPI took 171 s under the same noise plan, 25 minutes later |
| Steps without a save or known noise | 0.84 to 0.94 s after the restore, against medians of 0.48 to 0.74 s for plain MPI. The cause is unknown. Candidates are lost huge pages, the agents' traffic in the tunnels, and drift |

So on this network the job had half the speed of plain MPI, before the failure. The network explains the saves and moves, and perhaps not the quiet steps.

What it found:

1. **The second save filled the disks, and that restarted the job**, which lost 366 s more. The save that the failure had aborted left 4.5 GiB of garbage on each host, below the third at which a sweep is due. A store now sweeps at once
   while it uses more than the free space, and leaves room for the job directory. That restart had not completed after 90 s, when the run was stopped.
2. **The standby fetched nothing during the 57 s of waiting.** An ordinary repair of that image had started first, to a host without a slot.
3. **Reported goodput was 0.93 while steps took twice as long.** The noise began within seconds of the first step.
4. **A cut that is paced to its deadline keeps the work at risk high.** The second cut was 200 s old at its commit, so the next began at once.
5. The reference run of 20 s is useless here: its first step takes 12 s.

None of the fixes has run at this size. The next run needs 27 GiB of disk for each host, a longer reference, and plain MPI's output kept for a comparison.

## Questions for the second full run

1. On nine machines first: do 25 GiB of disk suffice for two saves, a failure during the second, the repair and the next save? The first run ended there, and a full run costs 30 times as much.
   One machine cannot tell: its hosts would share one disk and its page cache, and six such ranks with their copies need 140 GB of it.
2. At full size: does the job finish with plain MPI's output, and where does its time go? `bench/phases` records each machine's CPUs, link and disk, and each rank's time outside MPI.
   That should also explain the slow quiet steps of the first run.

## The second full run

The question for the third run: with slow replicas redirected, does the first full checkpoint commit, and does the job recover from it and end with plain MPI's output?

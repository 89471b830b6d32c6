# The lab's job at its full size

Four runs did not finish. [The fifth](#the-fifth-run) did.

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

## On nine machines

`night --shape full --ranks 6 --hosts 6 --spares 2 --duration 7m --episode-duration 90s --runs night:heavy --fail-during-save` at 2afc15d3, with links of 158 to 226 MiB/s. The job finished, and plain MPI confirmed the beginning of its output.
Its disturbed ratio was 0.38: a failure in the second save rolled back 318 s, and load on all CPUs of a host cost 113 s although that rank moved. Four other moves were aborted.
A host with two images had 3 GB left at the end of a save. One with three filled its disk, which aborted that cut. I went on, because only a host that had returned from a failure had three.

## The second full run

`night --shape full --duration 6m --episode-duration 90s --runs night:heavy --fail-during-save` at 2afc15d3, on 262 machines of 4 cores, 16 GiB and 23.7 GiB of free disk, with `bench/phases`. The flags of `gang` were the defaults, and I requested
the second checkpoint by hand. With all hosts at once, the median link carried 163 MiB/s and the slowest 31; the median disk wrote 4,067 MiB/s. The machines' speeds differ by a factor of two or more.

**The job did not finish, and its output is not verified.** It needed 615 steps, which plain MPI would take 394 s for on these machines: 34 s to touch its memory, and 0.586 s a step. After 565 s it had 591. Then it was held, a host failed, and it was back at its start.

### Where the time goes

Times are in seconds from the start of a phase. The limit is the necessary bytes at the median link's rate, or the round trips of 2 ms. The shares are means over the hosts until 90% had finished.
A host *waits* before it has the command and after its own end. CPU time is in cores, of 4, and most of *other* is the tunnel.

| Phase | Limit | Half | 90% | Last | Waiting | CPU: ranks, gang, other, stolen | Link busy | Disk busy | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|
| Build the VMs | 0.002 | 0.57 | 0.61 | 0.66 | 24% | 0.01, 0.07, 0.16, 0.16 | 0% | 1% | No tail |
| Start the ranks | 0.002 | 0.11 | 0.16 | 0.51 | 53% | 0.01, 0.08, 0.16, 0.16 | 0% | 1% | A slower machine: 1.2 cores stolen |
| First cut, freeze | 0.002 | 0.18 | 0.24 | 0.44 | 71% | 0.13, 0.25, 0.28, 0.33 | 0% | 0% | 2.0 cores stolen |
| First cut, capture | 0.002 | 0.16 | 0.29 | 0.46 | 49% | 0.16, 0.28, 0.30, 0.34 | 1% | 1% | 2.3 cores stolen |
| First cut, save of 696 MiB in all | 0.02 | 0.27 | 0.47 | 1.70 | 44% | 0.54, 0.36, 0.34, 0.37 | 1% | 1% | More work: the coordinator also saves the job directory |
| **Second cut, presave of 4.5 GiB a host** | 28 | 79 | 104 | **473** | 21% | 0.86, 0.44, 0.61, 0.27 | 37% | 6% | A slower machine: its replica host, to which it could send 17 MiB/s |
| Second cut, freeze | 0.002 | 0.47 | 0.79 | 2.90 | 42% | 0.00, 0.71, 0.24, 0.22 | 0% | 0% | Probably more work: its agent used 1.7 cores |
| Restart from the first cut | 0.02 | 0.75 | 0.83 | 1.00 | 21% | 0.00, 0.32, 0.29, 0.26 | 0% | 64% | No tail |

| A step, ms | Typical | Slowest 1% | Computing: the median rank, 90%, the slowest |
|---|---|---|---|
| Limit: the slowest rank, and 80 messages in sequence of 1 ms | 150 | | |
| Plain MPI, quiet, 59 steps | 586 | 11,167, the first step | 29, 38, 70 |
| `gang`, without a save, as `gang status` gave it | 744 | Lost with the rollback | |
| `gang` during a presave, in the fourth run, 183 steps | 850 | 3,189 | 41, 51, 73 |

- **A rank waits for messages in 95% of a step**, under plain MPI too. A message takes about 6.5 ms in these tunnels, so the step says more about the network than about `gang`. The difference between 586 and 744 ms is unexplained:
  the runs did not alternate, and the agents used 0.14 cores.
- **The save is all tail.** 78% of it passed between the 90% and the last host. That led to [redirecting slow writers](slow-replicas.md).
- **Up to the 90%, a presave takes 2.8 times its limit.** It is paced to leave the link to the ranks, and it sent about 6.3 GB where 4.8 were needed. It takes memory for stable after 2 s, and this model needs 18 s for one sweep at these step times.
- **The first cut is too early for large ranks.** It came 5 s after the launch, before they had touched their memory, and the next is due five minutes later. Until then a move has no second copy to read from.
  The wait for growing memory, which the later runs had, did not help: with under 3 MiB a rank, they were probably still in `MPI_Init`.
- Neither of two automatic moves finished. They ran for 36 and 37 s, until the noise ended and the host failed.

## The third and fourth run

The question: with slow writers redirected, does the first full checkpoint commit, and does the job recover from it and end with plain MPI's output? **Neither run got that far.** They shared 262 machines, with median links of 152 and 137 MiB/s.
The fourth had no noise, an interval of 4 minutes, and no rank on the three slowest machines of the third.

| Phase, s | Run | Half | 90% | Last | Waiting | CPU: ranks, gang, other, stolen | Link busy | Disk busy |
|---|---|---|---|---|---|---|---|---|
| Presave | Second | 79 | 104 | 473 | 21% | 0.86, 0.44, 0.61, 0.27 | 37% | 6% |
| | Third, 3ff07454 | 100 | 123 | 308 | 20% | 0.81, 0.53, 0.60, 0.38 | 36% | 8% |
| | Fourth, a0d017ee | 82 | 117 | 236 | 28% | 0.76, 0.57, 0.62, 0.46 | 45% | 11% |
| The freeze after it | Third | 6.1 | 9.0 | 17.8 | 34% | 0.02, 1.04, 0.29, 0.42 | 0% | 17% |
| | Fourth | 1.4 | 5.5 | 17.9 | 65% | 0.00, 0.82, 0.27, 0.44 | 0% | 4% |

The last hosts had 1.8 to 2.1 of their 4 cores stolen. In the fourth run a host fell silent by itself for 14 s, and the job went on without a restart.

- **The redirections filled disks.** These disks hold two images and their changes, and a redirected image was a third. That aborted the cut once in the third run and twice in the fourth. The space check had used the size of the first, empty checkpoint.
- **One full disk discards the second copies of all 256 hosts**, since an aborted cut releases its pins. Each abort cost over two minutes.
- **I ended the third run by mistake.** I stopped one rank with SIGSTOP, so that the job would outlast its save, and a stopped main process cannot be saved.
- I gave the machines back when the rest of the budget could no longer cover plain MPI's run. All runs on this page since the first used about 780 core-hours.

## What stood in the way of those runs

| Obstacle | Measurement | Next step |
|---|---|---|
| The slowest machine bounds each phase, and redirection cures only a slow receiver | The last host takes 2.9 to 3.1 times the median, against 6.0 before | Move the rank off a host whose CPUs are stolen, before its save |
| An abort discards all copies | 125 s of sending were lost to one disk | Redirect on a replica's disk fault too |
| The presave misjudges slow sweeps | 1.3 times the bytes, and probably the pause of 18 s | Observe for one sweep, as prestaging does |
| No full-size run has verified output | Four attempts | Disks of 32 GiB, or one spare host for every 15; a job of 20 minutes; about 1,000 core-hours with plain MPI's run |

The space check of 86377d15 has not run at this size.

## Questions for the fifth run

`night --runs sequence` takes the job through a move, an outage and a host failure as early as it is ready for each, and then stops it. The model's `--defer-memory` gives the same output, with the checksum of all memory, on one machine.

1. On nine machines first: does that sequence end with plain MPI's output on these disks, with default flags? One machine has too little disk for six such ranks, and no independent links.
   Are machines of one or two cores fast enough as hosts for copies?
2. At full size: does it end with verified output, and where does its time go beside plain MPI?

## The sequence on nine and on 29 machines

`night --shape full --runs sequence`, with default flags of `gang`. Each run ended with the output that plain MPI gave with `--defer-memory`. Times are seconds until half, 90% and all hosts had finished.

| Commit | Ranks | Median link, MiB/s | Presave | Pause | First save | Second save | Move; its blackout | Restore |
|---|---|---|---|---|---|---|---|---|
| 63f684ac | 6 | 157 | 4, 65, 65; most hosts skipped it | **10.7**, then 0.7 | 79, 95, 95 | 32, 85, 85 | 63; 25 | 12 |
| 719bf30f | 6 | 162 | 37, 43, 43 | 0.26, then 0.18 | 31, 58, 58 | 25, 78, 78 | 66; 31 | 14 |
| f8525eb9 | 24 | 209 | 45, 49, 60 | 0.21, then 0.17 | 23, 52, 98 | 28, 55, 77 | 61; 29 | 12 |

- The pause of seconds was an overflow of staging memory, after a presave that lack of disk space had canceled: [sweep-windows](sweep-windows.md).
- All three moves were automatic, under 80% of real-time load on all CPUs, and took 1.3 to 1.7 times the image's time on the median link. A fourth, in the first run, was started by the job's own save traffic and aborted after 30 s.
  In the later runs the policy waited about a minute before it expected the noise to outlast a move.
- The four redirections in the first saves all lost time. The dips that caused them were stalls of a virtual disk, of 10 to 40 s, and a redirected image is sent whole.
- The standby fetched the lost rank's image within the wait of 60 s each time. The remaining 12 s are mostly the first touch of 7.5 GiB, which takes plain MPI 11 to 24 s there.
- A repair [outlived an outage](bug-repair-outlives-outage.md). A machine of two cores took copies at about 80 MiB/s. The one of one core got none, so that question is open.

## The fifth run

`night --shape full --spares 27 --runs sequence,quiet --episode-duration 200s --reference-duration 35s --seed 5` at ddf62223, with default flags of `gang`, once.
It had 263 hosts of 4 cores, 16 GiB and 23.7 GiB of free disk, and 20 of 2 cores for copies. With all hosts at once, the median link carried 129 MiB/s and the slowest 22. 21 machines had over one of their 4 cores stolen on average, and up to 2 at times.
It used about 480 core-hours, and the three smaller runs 46.

**The job finished.** It committed three checkpoints, moved a rank, waited out an outage of 15 s and three shorter ones that the network caused, and lost a host during a save. It was never held, and no cut aborted without a fault.
**Its whole output equals that of plain MPI**, which 256 ranks with `--defer-memory` computed on one machine of 32 cores in 429 s. That includes the checksum of all 2 TB of memory; the SHA-256 begins with d805347af752e1fd.

### Where its time went

It took 1,131 s for 640 steps. The limit is plain MPI on the same machines: 24 to 37 s until the first step, 13 to 18 s for that step, and 639 steps of 616 to 830 ms, or **430 to 585 s**. Its goodput was thus **0.38 to 0.52**, with one host failure in 19 minutes.

| Part | s |
|---|---|
| Launch, until rank 0 had filled its memory | 58 |
| 640 quiet steps of 746 ms | 478 |
| The failure: 373 s of rolled-back time, which include the move and the outage, 60 s of waiting, and the restore | 503 |
| Slower steps and pauses during the first full checkpoint | 82 |
| Others, and the end | 10 |

The limit of a phase is its bytes at the median link's rate; the slowest link needs 5.9 times as long. The other columns are as [above](#where-the-time-goes).

| Phase | Limit | Half | 90% | Last | Waiting | CPU: ranks, gang, other, stolen | Link busy | Disk busy | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|
| Build the VMs | 0.002 | 1.72 | 1.78 | 1.94 | 30% | 0.01, 0.05, 0.11, 0.14 | 0% | 0% | No tail |
| Second cut, presave of 4.3 GiB, from each host's own start | 34 | 95 | 150 | **250** | 53% | 0.87, 0.35, 0.40, 0.42 | 17% | 3% | A slower machine: 1.7 cores stolen, 19 MiB/s. All but two hosts also started 63 s late |
| Its prestaging, one sweep | 21 | 21.5 | 21.6 | 22.5 | | | 0% | 0% | No tail |
| Its freeze | 0.002 | 0.25 | 0.38 | **4.24** | 52% | 0.50, 0.24, 0.27, 0.46 | 0% | 0% | More work: one host had presaved too little. The next took 0.6 s |
| Its save of 3.3 GiB | 26 | 57 | 112 | **183** | 41% | 0.94, 0.34, 0.46, 0.52 | 24% | 6% | A slower machine: 1.8 cores stolen, 18 MiB/s |
| Third cut, freeze and capture | 0.004 | 0.41 | 0.52 | 1.13 | 55% | 0.55, 0.28, 0.33, 0.45 | 1% | 0% | A slower machine: 2.1 cores stolen |
| Its save of 3.0 GiB | 24 | 49 | 119 | **246** | 49% | 0.94, 0.29, 0.44, 0.48 | 21% | 5% | More work: a redirection after 125 s sent the whole image. The next host took 175 s, at 18 MiB/s |
| Fourth cut, freeze and capture, during the move | 0.004 | 0.72 | 1.09 | 2.01 | 42% | 0.39, 0.75, 0.28, 0.37 | 0% | 31% | More work on all hosts: a cut during a move has no prestaging |
| Its save, which the failure aborted | 24 | 42 | 84 | 143 | 42% | 0.69, 0.39, 0.49, 0.46 | 29% | 10% | A slower machine: 2.0 cores stolen |
| `gang migrate` of one rank | 59 | | | 107 | | | 53 to 108% | 3% | The destination had 2 cores stolen. The blackout was 11.3 s, and 31 were predicted |
| Restore | 0 from memory | 9.8 | 13.2 | **67.2** | 26% | 0.00, 1.24, 0.20, 0.31 | 0% | 22% | More work: the moved rank's image was on other hosts. The next host took 25 s, and the lost rank 20 |

| A step, ms | Steps | Typical | Mean | Slowest 1% |
|---|---|---|---|---|
| Plain MPI before | 22 | 785 | 830 | 1,956 |
| `gang`, without a save | 54 | 711 | 746 | |
| Plain MPI after | 36 | 570 | 616 | 1,762 |
| `gang`, all steps that were run, nearly all during a save | 976 | 849 | | 1,933 |

- **The quiet step of `gang` lies between those of plain MPI before and after it.** Plain MPI alone drifted by 27% in 20 minutes, which is as much as the earlier 744 against 586 ms. So that difference needs no cause in `gang`, and these samples cannot exclude a cost of 10%.
  A guess that a rank's raised CPU weight starves the tunnel was not supported on nine machines: the weight was rarely raised, and the tunnel waited no longer then.
- **The job saved all the time.** A save took 183 to 247 s, so the next cut was due at each commit. Steps during a save took 1.2 times the quiet one.
- **The noise caused no move, and rightly.** It slowed the job by 10 to 26% for 200 s, about what the predicted 27 s of blackout would have cost. So the move was requested, and an automatic move has not finished at this size.
- **Reported goodput was 0.53, and the disturbed ratio 0.45.** The job had no quiet step before its first save, so that save's slowdown was reported as 8 s instead of 82.
- There were 54 redirections, of which 11 were the return from a trial. The fullest disk had 0.2 GB left, and the median one 2.6.
- The benchmark printed a goodput of 0.755, because its reference included plain MPI's first step. It now omits that step.

### What stands in the way now

| Target | Measurement | Obstacle, and the next step |
|---|---|---|
| 90% of the hosts within 2 times their bytes' time | Half at 1.8 to 2.8 times the median link's limit, 90% at 3.5 to 5.0 | The slowest machines send near their own limit. The others get 50 to 75 MiB/s whatever their link, for [an unknown reason](#a-question-for-ten-machines) |
| The last within 1.5 times the 90%, or 1.3 times its own limit | 1.6 to 2.1 times the 90%. The slow writers were at about 1.2 times the slowest link's limit | A slow writer can only be left. A tenth of the hosts were slow, and seven were spare. Late redirections still lose |
| A pause of 1 s | 4.8 s, 1.1 s, and about 2 s during a move | The first had [a cause that is fixed](sweep-windows.md), with unit tests only. The second is the stolen CPUs of one host. The third lacks prestaging |
| Filled memory is committed within twice its link time | 502 s after the first step; the slowest link needs 346 | 63 s were a cut that began before the ranks were full, which is fixed. The presave and the save each wait for their own slowest host, so a presave that only waits for the local disk would commit sooner, with an older cut |
| 3 s + 1.2 `T` for a move | 107 s, with `T` of 59 s on the median link | The destination was one of the slow machines, and nothing tells the leader that before it has been measured |
| Steps during a save at 1.05 | 1.2 | The tunnels use the ranks' machines' CPUs, and a step is 80 messages in sequence |
| A restore | 67 s, against 13 for 90% | 27 s were [serial reads of the index](bug-rollback-after-move-reads-index-serially.md), which are fixed. 40 s loaded 3 GiB that nothing had fetched, since the standby serves only ranks that change their host |

## A question for ten machines

Does the pacing of noisy paths bound the typical host's save? A build that limits such a path only by its window alternates with the normal one. One machine has no such paths.

**It does not, with eight ranks.** These are seconds of the first full checkpoint's presave, whose limit was 29 s, in three alternating runs each. The variant is 5f763afd, and 00f92b4e removes it.

| Build | Half of the hosts | All | Mean step of the run, ms |
|---|---|---|---|
| ddf62223 | 31, 42, 36 | 46, 51, 56 | 203, 151, 151 |
| Only a window | 39, 35, 36 | 65, 73, 63 | 122, 162, 154 |

The typical host reaches 70 to 90% of its link here with either build, so this cluster does not show the half rate of the full one, and cannot exclude pacing as its cause there. The rate of 129 MiB/s was measured for 3 s, and the network may not sustain it for 256 hosts.

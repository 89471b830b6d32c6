# A rank followed its harmful neighbor

Found by an independent test of noise remedies (model-labelled). Both moved to the one free host.

Cause: the leader chose the rank's destination without regard to the batch job's move, which took 45 s.

Fix: ranks avoid the destination of a harmful batch job of their host, during its move and for 5 s afterwards. A first version without those 5 s failed in its second run: the rank moved 80 ms after the batch job had arrived.

Test: `test/regression/noise/rank-follows-its-batch-neighbor`, `TestRankDoesNotFollowItsThrottledNeighbor`.

Cost: none.

## The slow move

The script still timed out in most runs, because the batch job's move took 45 to 120 s. A scan of a running VM froze all of it twice for each process: to register its mappings, and to end its direct I/O.
Each of the 128 threads needs a CPU to stop, and the throttle leaves the job 0.02 of one. In a trace, the first scan had 35 freezes of 0.04 to 38 s, and took 74 s.

| Option | Result |
|---|---|
| Lift the CPU limit during each freeze | 36 to 41 s, and the job slowed the rank again. Not kept |
| A direct move, with no scan | Not built: its unpaced transfer would take the link of the rank that the move is to help |
| One freeze for the whole scan | Not built: a rank under a shell would pause for the scan of all its memory |
| One freeze after all scans, for direct I/O | Not built: between a scan and that freeze, the other series could take a protected page for unchanged |
| Scan the processes concurrently, and let each freeze serve all that wait for one | Kept: 9, 33 and 17 s on a busy machine, where two runs before it took 53 s and timed out |

Test: `TestProcessesOfAPresaveShareOneFreeze`. A VM with one process is scanned as before. **A single freeze of a throttled job can still take many seconds.**

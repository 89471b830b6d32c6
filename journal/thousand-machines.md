# Three jobs of 256 ranks on 1,000 machines

The run was on commit 85d465d, and could be made only once. This file has what went wrong, and what the rehearsals found first.

## Method

- Commands took half a minute to reach all machines, so no fault could be timed from outside. Each host evaluates the same schedule over Unix time, and injects
  a fault if it runs the victim, which it sees in the rank's process name.
- The checker bounds lost work in steps of the nominal 50 ms. Real steps took 100 ms, so it would have accepted two intervals. The report therefore checks P2 in wall time too.
- The reference is `mpiexec -launcher manual`, with each rank on the host where it had ended under `gang`. Two hosts had ended a rank of both job 1 and job 3, so those
  references shared two cores and took 139 ms a step. Only job 2's is valid, and it is the denominator for all three.

## The rehearsal: migrations in circles

With 80 ranks on 80 machines and no injected noise, a rank moved every 5 s, among the same few hosts, and each move stopped the job for 0.4 s. Among many hosts one is always the
slowest, and the detector took its lead over the median for the gain of a move. It now requires an outlier, and judges a move by the pace of the whole job. On 1,000 machines, 16 moves began in
16 minutes of job time: 8 for rank 0 on the coordinator's host, 7 for injected noise and one for other contention.

## The default failure timeout was too short for this network

The machines' tunnels delay the first packet to a peer by seconds when many start sending at once. With the default of 3 s, two of nine launches restarted because one host could not reach
another, and one cut waited 9.6 s for a replica. The other phases used `--failure-timeout 15s`. One restart then still failed, because a connection attempt timed out in the kernel.

## A coordinator of 256 hosts does not fit beside a rank on one core

The design expects 29 hosts for such a job, and a core for the agent. Here the coordinator received 2,560 reports a second, and every rank's output and file operations. The agent used 16-20% of the
host's only core, the tunnel's processes about 40%, and the hypervisor took 25%. The rank beside it ran 2.4 to 3.5 times slower.

- The detector named that rank, correctly, and a move cured it. Those moves took up to 51 s, because the pre-copy also ran on that core.
- **Twice, the mitigator restarted the job instead.** The first cut took 18 s, during which no move can start. Its stall counted toward the threshold for a restart, whose predicted cost
  also lacked the work at risk. The restarts aborted moves that had just begun, and lost 20 s of work and 15 to 33 s each. This is fixed: only a pre-copy's own time counts. The fix has not run at this size.
- After every restart the coordinator shares a host with a rank again, so that rank has to move again.
- A restart took 8 to 12 s from the decision to the next step, against 3 to 5 s for 80 ranks on 80 machines. The time is not broken down. The coordinator's host had 3-17% idle time,
  which suggests that its one core is the limit.
- The first cut of a job took 12 to 20 s to commit, and later ones 2.4 to 7.5 s. The first stores 2 to 3 GiB instead of 0.7, opens the connections to the replicas, and compresses the job's libraries on
  the coordinator's host.

Not tried: a coordinator on a host without ranks when a job has many hosts, and a tree of hosts that merge reports.

## What held

996 agents joined within 1.5 s. A restart of all three managers, and later the leader's death, caused no host failure and no restart. The 40 agents of a rack were killed at once, all were declared failed within
0.15 s, and their job restarted once.

## The same jobs on 10 and 100 machines

A restart of 256 ranks took 5.9 to 7.3 s on 86 one-core hosts, so the coordinator's core is not the only cost. On 8 hosts of 8 cores, the nine restarts took 7.2, 5.1, 4.4, 10.0, 3.7, 3.8, 1.1, 1.2 and 2.2 s, in this order.
The later ones went to hosts that had run ranks before. The guess is the first touch of memory, which these virtual machines return to their hypervisor when it is free. It is not tested.

# What broke with size

The current figures are in docs/performance.md. Times from the development machine are from CPUs that other work shared, at load averages of 70 to 400.

## Probes between all pairs of hosts

Each host probed every other host of its job, at least once a second. For 256 ranks on 256 hosts that is 65,000 probes a second, although the ranks
talk to about a dozen peers each. This was found by reading the code, and the old version was not measured at that size.

A partition between two hosts matters only if they have a stream, or are setting one up. A probe is a round trip, so one side is enough. Now the host that
dialed a stream probes its peer. MPICH 4 connects all pairs, so for it the count only halves.

## The detector's evaluation

The simulation of a night spent half of its time in `Mitigator.Decide`, which copied each rank's window, about 500 bytes, into two growing slices and into every
call. The windows now live in one array. `BenchmarkDecide256Ranks`, alternating:

| Version | ms for each call | Bytes allocated |
|---|---|---|
| Copies | 2.01, 2.05, 1.85 | 565,000 |
| Pointers | 1.05, 0.99, 0.99 | 66,000 |

A coordinator calls it ten times a second, so this is 1% of a core.

## An agent's memory

In the soak, an agent had 108 MiB of anonymous memory with two small ranks. Of its 50 MiB of live heap, 38 MiB were the store's pooled batch buffers. An
idle agent collects only every two minutes, and a pool empties at the second collection. The agent now collects twice, and returns the memory, once it is idle
and has grown by 16 MiB.

The first version took under 10% of a core for idle. An agent with ten ranks on one core used about that much between cuts, and its median size was
108 MiB. One whose ranks print in every step used 16% and stayed at 187 MiB. The limit is now a third of a core. The cost of faulting the buffers in again
at the next cut is not measured, and the runs on 110 machines predate the new limit.

A later soak seemed to show one agent growing from 145 to 196 MiB. Its samples came at random points of a cycle, and after a single collection, which
keeps pooled buffers. Sampled after each job and after two collections, the heap grows only while two bounded caches fill: the store's tree nodes
(7 MiB) and its idle connections to other stores, each with its buffers and, on the server, a goroutine.

[agent-cost.md](agent-cost.md) has the agent's CPU time, and [thousand-machines.md](thousand-machines.md) the largest real run.

## 1,200 modelled hosts on one machine

- With the stores on one disk, the first cuts left about 6,000 threads in uninterruptible sleep, presumably in their syncs. A manager of another cluster on that
  disk lost its leadership at the same time. The stores are now in a tmpfs.
- On 8 cores the agents starved, and the leader declared healthy hosts failed 169 times in a minute. Its guard against mass silence needs more than half of
  the hosts to be silent at once, which was evidently not the case. Nothing limited the rate of restarts below that share. Failure timeouts now grow under overload.
- On eleven machines of 8 cores the same code had no false failure.

## 768 real ranks on 110 cores

- The first step came 15 s after submission, against 1.2 s for 33 ranks on their own cores. The first cut starts at 3 s and took up to 10 s, so it competes
  with `MPI_Init`. Their shares are not isolated.
- One host had 130 connections to other agents' control ports, because its ten images go to ten hosts, each over parallel connections. The guess is that their handshakes and
  queues delayed the pings whose timeout aborted four cuts. Fewer replica hosts for each source would test it.
- The history checker reported a violation of its disk limit in both runs. That limit is 144 MiB, for the 12 ranks of the fault campaign. In the first run a
  host held ten ranks and about as many replicas. In the second, the crashed host of the first returned with its old store, and emptied it within a second.
  The report now prints the largest store and does not judge it.

## Commands wait for the kernel's rtnl lock

While other tests created hundreds of network namespaces, `gang jobs` took up to 15 s on a cluster of 10 hosts. A waiting command was in `rtnl_dumpit`. The
likely caller is the initializer of etcd's `embed` package, which looks up the default route in every process. The managers no longer use that package.

## The simulation of a night

A sample of every rank every 100 ms would be 3.7 billion samples. The simulation knows when noise will come, and feeds the detector only from 15 s before, and
only from the noisy hosts and four others. A night then takes 2 minutes of CPU time at one episode in 40 minutes, and 10 at one in 10. It therefore says nothing
about false alarms.

Cache and I/O noise slow a whole host, and moving nine ranks with 3.4 GB of changing memory each stops the job for 29 s, which is more than most episodes cost.
[destinations.md](destinations.md) has what the simulation showed about the hosts that ranks move to.

## Real ranks on 110 machines

This run preceded the pacing of transfers and the distributed job directory.

Each host is a machine with one core, and three more machines run the managers. The program is `test/fault/testdata/stepper.c` under MPICH 5:
four neighbors and an Allreduce in each step, with every message verified. The interval is 20 s. `bench/scale/machines` records the jobs, and
`recorder observe` from `test/fault` records each host. Faults and noise come from outside.

```sh
machines reference mpiexec --stepper $PWD/stepper --ranks 256 --steps 2000 > reference.json
machines run history.jsonl --stepper $PWD/stepper --ranks 256 --steps 2000 --compute=false --interval 20s
gang events --json > events.jsonl
machines report reference.json events.jsonl history.jsonl faults.jsonl hosts/*.jsonl
```

| Real ranks | 3 jobs of 256 ranks | 3 jobs of 33 ranks |
|---|---|---|
| Ranks on a core; their step | 10; 50 ms of sleep | 1; 50 ms of CPU time |
| Faults | A crash, a pause, a partition, and CPU noise on one host with mitigation off | A crash, and CPU noise on two hosts |
| Submission until the first step, s | 15.1, 16.1, 16.0 | 1.1, 1.4, 1.2 |
| Median step, ms | 90-95 | 88-92 |
| Pause of a cut, p50 / p99, s | 0.68 / 1.36 (57 cuts) | 0.13 / 0.35 (22 cuts) |
| Cut until commit, p50 / p99, s | 3.5 / 10.3 | 0.54 / 2.0 |
| Crash: restart begins, steps resume, s | 0.7, 9.9 | 0.6, 1.8 |
| Pause: restart begins, steps resume, s | 2.6, 11.3 | |
| Partition: restart begins, steps resume, s | 2.7, 7.5 | |
| Most work lost, s | 5.4 | 4.7 |
| Migration blackouts, s | | 0.29, 0.22 |
| Goodput of each job | 0.74, 0.76, 0.76 | 0.89, 0.91, 0.88 |
| Leader: cores, MiB | 0.12, 111 | 0.12, 115 |
| Agent, median host: share of a core, MiB besides staging | 7%, 108 | 3%, 46 |

- All six jobs matched `mpirun` in every file and in each rank's output, and the checker found no violation of P1 to P4. No job restarted
  without a fault. The three jobs of a run have the same seed. The report omits the checker's limit on disk use, which is derived from 12 ranks;
  the largest store had 352 MiB. Of ranks other than 0, the histories keep every 50th step and those around each stall.
- Goodput here is the steps times the job's own median step, over its wall time. `mpirun` was not timed across these machines. The jobs last two to
  four minutes, so the launch and one fault weigh heavily. Fault times count from the last step before the fault.
- **Recovery of 256 ranks misses its targets** of 3 s and 5 s. Each core restores ten ranks there; the time is not broken down.
- Four cuts of the 256-rank jobs were aborted without a fault, because a busy replica host answered no ping for 2.5 s. Later attempts committed. The
  detector reported 7,032 stragglers in that run, in which ranks, checkpoints and tunnels share each core.

## Soak

```sh
bench/scale/soak.sh /tmp/soak $PWD/build/examples/shallow_water 2700 && bench/scale/soak_report.sh /tmp/soak
```

The soak ran for 45 minutes on commit 3d96cf4, on four shared CPUs of the development machine; a full hour is not measured. Four hosts and three managers ran one
long job and 243 short ones, with real VMs, a 2 s interval, and a migration or restart requested for each short job. All 243 succeeded with the same output. Other
tests stalled the machine at times, which caused one further restart and one change of leader. The nodes collect garbage before each sample.

| Median in each quarter of the run | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Largest agent, resident MiB with staging | 145 | 190 | 192 | 196 |
| Its live heap, MiB | 49 | 66 | 69 | 62 |
| Its descriptors | 138 | 173 | 170 | 185 |
| Its goroutines | 146 | 167 | 166 | 184 |
| Largest manager, resident MiB | 49 | 53 | 60 | 64 |
| Its descriptors | 35 | 35 | 35 | 35 |
| Its goroutines | 114 | 116 | 117 | 117 |
| Disk use of all hosts, MiB | 28.4 | 28.5 | 28.6 | 28.8 |
| etcd database, MiB | 1.1 | 2.0 | 2.9 | 3.7 |

The other three agents show no trend, and the largest rises little after the first quarter. **etcd and the leader's memory are not flat.** They grow with the event
log, which is limited to 100,000 events; the run did not reach that limit.

## The control plane on eleven machines

These runs preceded 31b3b2c. Those with 10 and 100 hosts used one machine of 8 cores, and that with 1,200 used eleven.

| Modelled VMs; times are p50 / p99 | 10 hosts, 1 job | 100 hosts, 3 jobs | 1,200 hosts, 40 jobs | Target |
|---|---|---|---|---|
| Submission of all jobs until placed, s | 0.03 | 0.06 / 0.06 | 0.56 / 0.58 | 1 |
| Until running, s | 0.06 | 0.18 / 0.18 | 0.71 / 0.73 | |
| Leader, cores | 0.05 | 0.12 | 0.64 | 1 |
| Leader, peak MiB | 47 | 70 | 330 | 1,024 |
| Leader's disk writes for each commit, KiB | 280 | 241 | 257 | |
| Pause of a cut, ms | 2 | 6 / 7 | 6 / 13 | |
| Cut until commit, ms | 53 | 73 / 121 | 83 / 358 | |
| Slowest read command, ms | 48 | 102 | 157 | 300 |
| Hosts in the failed rack | 1 | 5 | 40 | |
| Rack paused: hosts declared failed, s | 2.56 | 2.66 / 2.70 | 2.90 / 3.00 | |
| Rack paused: jobs run again, s | 2.64 | 2.83 | 3.20 / 3.20 | 5 |
| Rack killed: hosts declared failed, s | 0.004 | 0.02 / 0.03 | 0.10 / 0.12 | |
| Rack killed: jobs run again, s | 0.12 | 0.23 | 1.09 / 1.09 | 3 |
| Leader killed: next leader, s | 1.13 | 1.79 | 1.41 | |

- After each rack fault, as many hosts failed as the rack has, and as many restarts occurred as it had jobs. The leader's death caused none.
- With 5 ms steps instead of 50 ms, the leader of 100 hosts wrote 273 KiB for each commit. Steps cause no writes, but events do.
- The read commands are `jobs`, `hosts`, `status`, `events` and `logs`, five times each, process start included.
- With all traffic of the 100 hosts on one link of 20 Mbit/s that queues up to 300 ms (`tc qdisc add dev lo root tbf rate 20mbit burst 128kb latency 300ms`, MTU 1500),
  no healthy host was declared failed. Four cuts were aborted without a fault, and recovery took 7.5 s after a pause and 4.6 s after a crash.
- **Overload breaks this.** With all 1,200 agents on one machine of 8 cores, the CPUs were saturated and placement took 2.0 s. In one minute
  without faults, hosts were declared failed 169 times and jobs restarted 81 times. A host that is silent for 3 s counts as failed, whatever the cause.

## The question for 5,000 hosts

Are 90,112 modelled ranks on 5,000 hosts placed in 2 s, with a leader of at most 2 cores and 2 GiB and reads in 0.3 s, through a rack's failure and a change of leader? The modelled hosts need about 90 busy cores,
so one machine of 32 would measure its own overload. The run uses the 43 machines of [the wide job](wide-jobs.md#the-question-for-separate-machines).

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

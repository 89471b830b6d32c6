# Jobs of 16,384 ranks

The leader refused more than 4,096 ranks. These are the parts that failed or grew with the square of the job, from reading the code and from
`bench/scale --hosts 160 --rack-size 20 --slots 128 --jobs 6 --ranks 1024 --wide-ranks 8192 --interval 15s` on 4 CPUs. [rank-cost.md](rank-cost.md) has the cost of one rank.

## The commit record

An image takes about 140 bytes of it, so 16,384 take 2.3 MB, and a job keeps up to four checkpoints. etcd takes 1.5 MiB in a request.

| Option | Verdict |
|---|---|
| Raise etcd's limit | An external etcd has its own. Rejected on paper |
| A table of holders, and indexes in each image | A new format for every reader, and references alone exceed the limit with three checkpoints |
| An image that lists the images | The leader must see each holder to repair |
| Compress, write parts under new keys, then switch the job's key | Chosen. Records up to 64 KiB keep their format. Larger ones are compressed also if they fit, because Raft keeps up to 1,500 entries in memory |

A job with two records above 1 MiB used to drop its checkpoint from before a stall or an OOM kill. It no longer does.

## Replicas

I expected the coordinator to be the limit. It took 3% of the profile, and TLS handshakes over a third: the 128 images of a host went to 128 other hosts,
each with a connection for data, probes and pings. No checkpoint committed in 30 s, and cuts were aborted because pings timed out.
A host now sends a job's images to at most ten others, and the same run committed 12. Hosts with up to ten ranks of a job are unchanged.
The cost is balance: a host can get one group more than its share, which is a tenth of a host's images.

With 16,384 ranks on 150 hosts and 4 CPUs, no checkpoint committed in 240 s: each host opened a connection and sent pings for all 128 images at once, and the handshakes outlasted the timeouts.
A host now saves 24 images of a job at a time. On 140 hosts, with a change of leader in place of a rack's crash, one cut was aborted and the next two committed, in about 40 s each. A rack's crash at that size did not finish in the time that I gave it.

## Commands

`Prepare` had every image, and `Save` every replica and address, for each host: 2.3 MB times 1,820 hosts of nine ranks. The driver now sends each host its own, and compresses the
placement once. `TestHostGetsOnlyItsOwnImagesAndAFewBytesForEachOtherHost` allows 12 bytes for each other host.

That term is still quadratic in the hosts: under 45 MB in all for 1,820, at a start and at a move. A tree of relays would spread it, but a relay's failure would be blamed on the hosts below it.
Looking up placements on demand would put a round trip into `connect` and into the blackout. Neither was built. `Presave`, and the saves after a full disk, still carry the whole plan,
because ranks can move before they run.

## The stream check

With an MPI that connects all pairs, a host of 128 ranks in a job of 16,384 would send two million counters, more than a message holds. Above 1,024 it sends one sum of hashes, in which
the two ends of each direction cancel. The cost is that the error then names no stream.

## PMI

Each host, and each slot of a step, fetched the whole table at its first get. It now asks for single keys until those requests have cost as much as the table, counting 16 entries
for each. A library that gets every key in every rank is quadratic by itself, and then each host still fetches the table once.

## Not quadratic

Logs and the job directory's calls go to the coordinator's host once each. Each VM's `/etc/hosts` names all others, at 24 bytes each.

## The leader

`BenchmarkNinetyThousandRanks` times the core alone with 5,000 hosts. Every commit made it test all 90,000 images for repairs, and each view of a job tested its own for a drain. It now remembers the
records that needed nothing. 81 commits took 2.4 s in place of 4.0, in one run each on a busy machine; most of the rest builds coordinators' directives. Placing the jobs takes 1.5 to 1.8 s
there, and skipping the second placement at admission did not change that measurably. On 1,200 real agents the leader met its targets; docs/performance.md has the figures.

The modelled hosts are the limit on one machine. Their stores open a TLS connection for each image that is sent at the same time, rewrite all pins for each new one, and measure each image's files every second.

## Soak

`scale --hosts 60 --rack-size 20 --slots 64 --jobs 2 --ranks 256 --wide-ranks 2048 --interval 15s --phases soak --soak 33m` ran on two shared CPUs, with a restart in each interval. An hour, and the full size, were not run.

| Largest process, in each tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Manager, anonymous MiB | 65 | 88 | 106 | 120 | 131 | 141 | 132 | 127 | 123 | 123 |
| A rack of 20 agents, MiB | 1,544 | 1,897 | 2,043 | 1,984 | 2,050 | 2,094 | 2,232 | 2,058 | 2,226 | 1,999 |

Descriptors show no trend. The managers' growth is probably Raft's log, which is bounded; the run predates the compression of records. 100 MiB for each agent is not explained.
There were 113 restarts for 111 requests, 110 holds and 35 aborted cuts. Other runs saturated those CPUs for part of the time; I did not trace them.

## The question for separate machines

Do 4,920 real ranks launch in 20 s, pause for under 1 s and recover in 30 s, with verified output? One machine cannot answer it: 4,920 ranks need about 300 GiB,
and hosts that share a kernel also share its locks. NOAA's job has 120 ranks on a host, so the smallest cluster is 41 hosts, a spare, and a machine for the manager and the client.
With 8 cores each, a core has 15 ranks, where NOAA's has one. The ranks sleep, so that slows only what is bound by CPU time: at 256 ranks, a launch took 167 ms for each rank, a cut's pause about 15 and a restart 130.
That predicts 2.5, 0.2 and 2 s, and whatever grows with the width comes on top. The answer is yes if the first step ends within 20 s of `gang run`, the second checkpoint stalls the job for under 1 s,
and both `gang restart` and a silent power loss stall it for under 30 s. `bench/wide` was rehearsed with 120 ranks in five network namespaces.

## The answer: no, no and no, with right output

One run of a3e65fa4, on 43 virtual machines of 8 cores whose network is a mesh of tunnels. All 273 steps were verified. The hypervisors took 0.7 cores of the median machine, and about 4 of a few, which changed over time.
The limit is the CPU time that a rank needs on one machine at 192 ranks ([rank-cost.md](rank-cost.md#the-limit)), times 15 ranks a core, with 5 ms for each further MiB in a restart.
MPICH's memory grows by 4.6 KiB for each other rank, so an image had 30 MB, and a checkpoint 154 GiB. I had predicted from images of 8 MB.

| Phase | Took, s | Limit | Half of the hosts | 90% | All | Busy cores of 8, until 90% | The last host |
|---|---|---|---|---|---|---|---|
| **Launch** | 22.9 | 3 | | | | | |
| Build the VMs | | | 2.0 | 3.2 | 5.1 | 3.3 | 4.2 cores stolen |
| All ranks in `main` | | | 8.3 | 9.2 | 10.8 | 7.3 on the median host, from 6 to 8 s | 3.9 stolen a little later |
| All past `MPI_Init` | | | 22.4 | 22.5 | 22.7 | Median: 0.5 from 10 to 16 s, then 1.7 to 3.3 | All wait for it |
| **Pause of the second cut** | 4.3 | 0.3 | | | | | |
| Freeze and copy | | | 0.68 | 0.99 | 2.66 | 3.0 | 4.8 stolen |
| Capture the streams | | | 0.65 | 1.17 | 1.65 | 1.5 | 4.4 stolen |
| Its save | | | 1.7 | 2.2 | 3.2 | 3.1 | 4.6 stolen |
| **`gang restart`** | 44.3 | 3.5 | | | | | |
| Build and load the VMs | | | 13.1 | 18.4 | 42.8 | 3.9 | 4.1 stolen |
| Connect the streams | | | 0.64 | 0.91 | 1.53 | 2.6 | 4.2 stolen |
| **Power loss** | 87.0 | | | | | | |
| Build and load the VMs | | | 12.7 | 19.2 | 37.8 | 3.6 | 4.5 stolen |

Times are from the start of each step, and those of `main` and `MPI_Init` from the submission. Clocks differed by up to 0.085 s. The first checkpoint took 77 s, and a move stalled the job for 0.7 s.

- **The tail is stolen CPU time** in every phase. Without the slowest tenth of the hosts, the restart would have taken about 20 s and the pause about 2.4 s. The benchmark turns mitigation off, and placement does not avoid such a host.
- **A power loss costs two restarts.** The job waits for a silent host as long as a rollback would cost, here 47 s. So the target of 30 s needs a restart of 15 s.
- **A launch** computes for 5 s, waits 6 s for two slow hosts at PMI's barrier, and then takes 6 s with mostly idle CPUs. My guess for those is the successive connections of MPICH's first collectives; it is not traced.
- **The median host loaded for 13 s** with 5 busy cores and an almost idle disk. That is three times the CPU time for each MiB of one machine. All 120 loads ran at once, with 16 buffers of 512 KiB each, and their trees exceed the
  store's cache of 2,048 nodes. The first touch of memory that the hypervisor has taken back may be the rest; that is not measured.
- **Only 16 of 148 GB stayed in memory.** The benchmark reserved 30 of 31.4 GiB, which left 1.9 GiB of staging memory, and a partly filled chunk takes 2 MiB of that. It also made each cut presave. It now reserves 160 MiB for a rank.
- **Capturing the streams mostly waited.** Each rank asked each of its peers' hosts separately, and all but two requests to a host opened a connection, during the pause.

Two changes followed. Neither has run on separate machines. They were measured with 128 ranks of 30 MB on two hosts in network namespaces, on 4 CPUs, in three alternating pairs.
Other work disturbed the last run with the changes, in which even a host with one rank took six times as long.

| Change | Without | With | Verdict |
|---|---|---|---|
| A host merges its ranks' requests for send queues, with two in flight to each host: the step `Capture`, ms | 20 to 37 | 9 to 17; up to 31 in the disturbed run | Kept. Slow links should gain more, since it saves round trips |
| A host builds at most 16 VMs of a job at once: `gang restart`, s | 5.2, 5.2, 6.5 | 5.2, 4.5, 11.4 | No gain shown, and each group would wait for a silent holder in turn. Removed by the commit "worker: build all VMs of a job at once again" |

So the cache of nodes is probably not what slowed the loads. What stands in the way of the restart's target is hosts that lose half their CPU time, and a load whose cost on those machines is not explained.

## 5,000 modelled hosts: attempted, and failed

The same machines ran 125 racks of 40 agents. 4,960 hosts joined within 11 s of the election, and none failed in the next 4 minutes. All 40 hosts of one rack never joined, so no job was submitted.
That rack's log was not kept. A rack's process ends if one agent cannot start, and this one had been given the ports 1980 to 2059, so my guess is that one of them was in use. The limit on open files was not the cause
for the leader, which logged no error. The benchmark now says how many hosts it has seen. 90,000 ranks on 5,000 hosts remain unmeasured.

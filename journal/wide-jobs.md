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

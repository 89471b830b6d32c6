# Quarantine of hosts that are alive but faulty

## Problem

The leader knew one fault, the dead host. In a stress test of b55ae3e a hung disk held a job for over 990 s, a disk with `EIO` failed 10 of 12 submissions and cost a whole interval,
5% packet loss left a job 22% of its speed, and a host without a mount failed every job that it got. The host stayed `ready` in each case.

## Decisions

**Agents report, and only the leader judges.** An agent cannot tell its own fault from one that all hosts share. If it refused copies by itself, a busy shared disk would abort every
save of a test cluster. So the store refuses nothing until a directive says so, and a fault on more hosts than the limit quarantines none. Hosts with one `st_dev` on one machine count together.

**Quarantine is its own field, not a drain state,** which the plan had proposed. A host can be both drained and quarantined, an `undrain` must not be confused with a release, and a drain
replaces copies, which only a faulty disk needs. The evacuation steps are shared.

**The disk probe** writes 4 KiB and waits with `sync_file_range`. `fdatasync` would flush the device's cache every 2 s. Latency alone cannot work, because the product's own saves queue 128 MiB ahead
of the probe, so a wait counts only while the device's counters show little progress. An idle slow disk passes any small probe and would return at once, hence the 8 MiB for a return.

**Links: the ranks' connections nominate, and a measurement decides.** Passive evidence alone was the first plan. It cannot say which end of a ring's path is bad, or that an idle host has recovered.
`tcpi_delivery_rate` keeps its old maximum while a flow is application-limited, so the rate is acknowledged bytes over busy time. That proved noisier than guessed: on loaded CPUs, healthy 1 Gbit/s paths
showed 4 to 18 MB/s, since late receivers delay their acknowledgments, and a path capped at 100 Mbit/s showed 5. The measurement separated them: 41 to 103 MB/s against 12. It counts the
interfaces' traffic too, so a link that saves or ranks fill is not slow, and it measures loss with slow small writes, which cause none themselves.

A wrong guess: backing off a host that passes seemed free. With that noise every host was soon backed off, and a real fault waited 29 s, or over 45 s. Paths that get twice as bad now skip the wait.

**A missing mount** is the host's fault only if most hosts have the path. Asking before each placement would delay every start, so the leader asks after the first failure, and the job waits for the answers.

**Flapping** counts only outages for which the leader suspected the host, against the other hosts' mean. A crashing agent does not count.

## Moving ranks without the disk

| Option | Verdict |
|---|---|
| Fail the store's file system over to memory | Not built. Every call would need its own goroutine and a copy of its buffer, and an unreadable base would be downloaded into memory whole |
| Cut from memory to two other hosts, and restart | Not built. It would also cover a coordinator, but its log and its names are on that disk |
| A migration with no base, through a store in memory, that omits all large mappings | Chosen. The blackout is the transfer of the whole rank: 43 to 283 ms for small ones |

Three things blocked it when the disk hung in the middle of a save. The sequencer begins no operation before an aborted cut is released, so that save is now detached. The volume's
snapshot waited for the cut's, so a rescue copies beside it. The store created segments under the job's lock, which every read takes; that one was found by reading. On a coordinator's host, the driver waited for the
log's lock, and with it the agent's heartbeats, until the host was evicted.

## Results

One run each, with 4 small ranks on 6 hosts, on a machine at a load of 50 to 150. The checks' estimate of lost time is unreliable under such load, so the table gives events.

| Fault | Quarantined after | Outcome |
|---|---|---|
| `EIO` on a rank's host | | The rank moved, with no restart and no aborted cut |
| Frozen file system, on a rank's or a replica's host | | No restart; before, held for over 990 s and 280 s |
| 0.5 MiB/s on a rank's host | 21 s, which includes the wait for the next save | Moved 1.5 s later; returned 10 s after the repair |
| Frozen, on the coordinator's host | 8.4 s | Rolled back 15 s later. No rescue can succeed there, so the least wait is now 2 s |
| `EIO`, on the coordinator's host | 1.5 s | Rolled back at once, as before |
| 1% loss | 5.3 s | Moved 3.3 s later; returned 23 s after the repair |
| Outages of 5 s every 15 s | The third | Moved; no restart |
| All links at 200 Mbit/s, with saves every 15 s for 150 s | Never | 15 commits |

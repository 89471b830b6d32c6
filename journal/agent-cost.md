# An agent's CPU time between checkpoints

The target is 2% of a core with nine ranks. An agent used 5%, and 20% where it coordinated 256 ranks on 29 hosts.

## Where the time went

Go's profiler blamed the reading of `/proc` and cgroup files, because it cannot see the kernel's cost of waking a thread. `/proc/PID/task/*/schedstat`
showed 600 wake-ups a second, and `perf` put 40% of the time in the Go scheduler and its `sysmon` thread, which polls every 20 µs while
any goroutine runs. On these virtual machines a wake-up costs about 50 µs. The cost therefore follows the number of distinct instants at which
the agent works, and the length of each.

## Steps

Four hosts with nine sleeping ranks each, on 18 CPUs that other work shared. One run of each, in this order, each including the earlier ones.

| Change | Hosts without the coordinator, % of a core | With it | Wake-ups a second |
|---|---|---|---|
| None | 5.1-5.7 | 9.3 | 600 |
| A tracer's timer runs only while it has tracees | 4.3-4.4 | 9.1 | 520 |
| Counter files stay open: one `pread` instead of nine system calls | 2.8-3.0 | 4.9 | 530 |
| All periodic timers expire on multiples of 100 ms of the wall clock (`cadence`) | 2.4-2.6 | 4.2 | 290 |

The first guess was that the nine tracers, each with a 50 ms ticker on a locked thread, caused most wake-ups. They caused 80 a second.

Aligned timers matter most for a coordinator: the reports of all its hosts now arrive together, and one wake-up handles them. Heartbeats
keep their phase among the five multiples in their period, so the leader does not get all of them at once.

Three later changes were not measured apart. The coordinator scanned all hosts four times for each report, to find a hold. The slots' CPU times are
read for the heartbeat only. A host sends at most about seven probes a second, as long as that leaves one a second for each peer.

## The real layout

256 sleeping ranks on 29 hosts, on a quiet machine of 8 cores, 17 s after the first commit. The first two rows alternated.

| Version | Median host, % of a core | Coordinator's host |
|---|---|---|
| Before | 4.86, 5.14, 4.66 | 20.6, 22.4, 19.1 |
| Without the last two changes | 2.27, 2.03, 2.07 | 6.1, 5.8, 5.9 |
| Now | 1.70, 1.70, 1.77 | 5.5, 5.2, 5.3 |

A coordinator receives 290 reports a second, and about half of its time is TLS, gRPC and decoding. Reaching 2% there would need a third of the
reports, which delays the naming of stragglers, or a tree of hosts that merge them. Neither was built: one host in 30 coordinates.

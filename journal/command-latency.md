# The latency of commands

## Start-up

The initializer of etcd's package `embed` dumps the routing table over netlink, to find a default host name. Every `gang` command therefore
waited for the kernel's rtnl lock, for seconds while network namespaces were being created. The managers use none of that package's
listeners, so `internal/control/state` now fills `config.ServerConfig` itself and calls `etcdserver.NewServer`. A second binary for the manager
would have removed all of etcd's initializers, but would end the single binary.

`strace` shows no netlink call any more, and the binary shrank from 45.6 to 42.1 MB. On an idle one-core machine `gang version` took
7.7, 7.4 and 7.4 ms before and 7.0, 7.3 and 7.2 ms after, in alternating means of 50 runs. The gain is the absence of the stall.

## A full history

The scale benchmark reads a young cluster. `BenchmarkReadCommands` restores one at the limits of retention, and showed two faults.
`text/tabwriter` made a system call for each cell and each run of padding. `gang events` made one for each line, and built a map for each JSON object.
Tables are now buffered, batches of events are encoded in parallel, and clients collect garbage less often. These were measured only together.

| Mean of 3 runs in each of 3 alternating rounds, ms | Before | After |
|---|---|---|
| `hosts` | 137, 162, 117 | 90, 98, 103 |
| `top` | 137, 125, 139 | 79, 67, 75 |
| `events`, 100,000 | 1,062, 1,070, 1,427 | 600, 522, 586 |
| `events --json`, 100,000 | 1,891, 1,862, 2,619 | 656, 616, 555 |

On the development machine an event costs 1.9 µs to encode on the leader, 3.2 µs to decode, and 1.2 µs (text) or 3.8 µs (JSON) to format.
Decoding runs on one goroutine, so 100,000 events need at least 320 ms; spread over four cores, the whole would still need 160 to 220 ms
besides the start. Printing only the newest events by default would meet 300 ms, but would silently cut what
scripts read. `--since` and `--job` select on the leader instead.

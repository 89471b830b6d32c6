# The leader with 1,200 hosts

Method: `go test -bench Night -benchtime 1x ./internal/control/manager`. Three manager processes and 1,200 scripted agents use mutual TLS on
loopback, with 40 jobs of 256 ranks. The agents are modelled: they run no VM and store no image. Everything shares 4 cores of a
machine with a load average of 12 to 27, so the times include the agents' work. Each job commits every 5 s during the CPU measurement,
120 times as often as by default.

## CPU

The first run showed 0.88 cores. The guess was the core's work after each heartbeat. The profile put the whole driver at 8%, and most
of the rest in gRPC's reads, writes and goroutine switches. gRPC follows received data with a ping to estimate the bandwidth, which on
an idle connection means a ping and its answer for every heartbeat. Fixed flow-control windows turn that off. Alternating runs:

| Fixed windows | Leader, in cores |
|---|---|
| None | 0.82, 0.79, 0.84 |
| On the manager's server | 0.69, 0.71, 0.67 |
| On the agents' connections as well (chosen) | 0.58, 0.61, 0.56 |

## Other figures

From the three runs of the second row:

| Measure | Result |
|---|---|
| Peak resident memory of the leader | 257 to 267 MiB |
| 40 jobs from submission until all run | 407 to 463 ms |
| 40 simultaneous plans and commits | 720 to 870 ms |
| `ListHosts`, `ListJobs` | 8 to 17 ms, 11 to 21 ms |
| Crash of an agent until the next incarnation runs | 70 to 137 ms, of which 40 ms wait for further failures |
| Death of the leader until all hosts are ready again | 2.0 to 2.8 s; up to 7.4 s in the other rows' runs |

The scheduler alone places the 40 jobs in 15 ms (`go test -bench . ./internal/control/scheduler`), by scanning all hosts for each job. An
index of free slots was not built.

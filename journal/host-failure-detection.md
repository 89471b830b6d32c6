# Declaring a host down

Declaring a host down rolls its jobs back. A crash should cost no waiting and a pause about 3 s, while a 0.8 s pause, a failover or a
stalled leader must cost nothing. The verdict affects only liveness, since incarnations fence the rest.

| Evidence | Decision | Reason |
|---|---|---|
| The session breaks | Ping at once | Agents also leave a leader that is slow |
| The ping fails | None by itself | It may have used a connection that was already dead |
| A new TCP connection is refused, or the ping names another instance | Down | The agent's VMs die with it |
| No report for 1.5 s | No new work; restarts of jobs that ran there wait for the verdict | A 0.8 s pause makes at most 1.3 s of silence. Waiting merges the failures of a rack into one restart |
| Neither report nor reply for 3 s | Down | |
| Replies, but no report for 10 s | Down | It receives no directives |

Three rules keep the leader from blaming hosts for its own trouble:

- Timeouts count the leader's uptime, to which one tick adds at most 250 ms. A leader that is stopped for 5 s declares no host down.
- While more than half of the hosts, or more than 4 and 5%, are silent, and for 2 s afterwards, only the 10 s limit applies. Without the 2 s, the hosts that
  return last would be blamed the moment that half are back. A new leader gives all hosts 4 s.
- Until some agent process from before the term has connected, the cluster may be returning from a power loss. Then missing hosts get
  10 s even if they refuse connections, and jobs and repairs wait for them. After that a job restarts elsewhere, or waits without limit
  for a holder of its images.

Measured with `go test -bench SingleManager -benchtime 1x ./internal/control/manager`, four runs: a crash is visible to clients after 5.9 to
10.9 ms, and a pause that begins just after a report after 2.99 to 3.01 s. In the failovers of `manager-scale.md`, with 1,200 agents
that took up to 7.4 s to reconnect, no host was declared down. Other timeouts were not measured.

## Overload

With 1,200 agents on 8 cores, the rules above did not hold: never half of the hosts were silent at once, but a few were all the time.

| Option | Result |
|---|---|
| A longer timeout for everyone | Only as a setting, `--failure-timeout`. It delays every recovery from a pause |
| Wait longer whenever several hosts are silent | Only from 5% of the hosts. Below that, it would delay the recovery from the loss of a rack |
| A timeout for each host, from the spread of its heartbeats | Not built. A host's first long silence comes before it has any history |
| Learn from hosts that return | Chosen. Dead hosts do not return, and a paused one returns alone. Three whose silences overlapped extend all timeouts for 30 s |

The leader passes its timeout to the hosts, and each coordinator applies the same rule to its own. Agents' timers for the leader, for
replica hosts and for stream probes now count uptime too.

`bench/scale --interval 60s` on one machine of 8 cores for 80 s, just before and with commit a675864, alternately:

| Version | Hosts declared failed | Restarts |
|---|---|---|
| Before | 153, 112 | 50, 38 |
| After | 0, 0 | 0, 1 |

The rules were not measured apart, and the machine was given back before a third pair had finished. On 4 cores, neither version
reliably kept a leader until all hosts had joined.

## One overload, counted twice

The leader extended the timeout and sent it to the hosts, and each coordinator multiplied that by its own factor for the same overload. Three
silences of 2.1 s gave 48 s instead of 12 s. Hosts now get the configured timeout too, and `liveness.Extend` takes the longer of the two
extensions. Dropping the coordinator's own factor was rejected, because it must work while no leader is reachable.

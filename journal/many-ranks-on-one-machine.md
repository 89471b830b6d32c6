# 256 ranks on one machine

## Problem

A 256-rank job on a local cluster of 10 hosts restarted without any fault. All runs used 10 shared
CPUs of a 32-core AMD EPYC guest (Linux 6.18) on which other clusters ran at the same time, so the
times below are upper bounds from single runs. The test is
`go test ./test/e2e -run Large -large-ranks 256 -v`.

## Causes, in the order found

| Symptom | Cause | Change |
|---|---|---|
| `host failed: no answer for 3s` during the start, also in an unrelated 3-rank cluster | 34 agent threads waited for the kernel's network lock inside `clone(CLONE_NEWNET)`. Go makes that call without releasing the processor, so it also blocks the garbage collector | The child calls `unshare` instead |
| The same, during a checkpoint | Heartbeats read cgroup and `/proc` files, and agent threads were seen waiting for the kernfs lock | A report waits at most 0.4 s for its samples, and a heartbeat 0.5 s for the load |
| `host-6 cannot reach host-3` during a checkpoint | Inferred, not traced: a probe was dropped after 1 s, and with it its session, so a host with a longer round trip never answered | An answer counts for up to 3 s |
| `link eth0 is not running after 10s`, in every incarnation | The kernel's link worker needs the network lock, for which 206 starting VMs waited | A link query applies the pending change; at most 8 sandboxes start at once on a host; the timeout is 2 minutes |

The first two changes were made together, so their separate effects are not measured. After them, a
watchdog goroutine saw no agent stall of 0.7 s or more. Before them, the job restarted four times
in 60 s and saved no checkpoint.

## Result

With MPICH 4.0.2, which connects all pairs, there was no false failure: 75 s to the second step, a
checkpoint of 1.3 GiB in 15 s with a pause of 4.6 s, and 36 s from killing a host until the job ran
again and the host was back. Output and files equaled those under `mpirun`.

With MPICH 5, on 6 CPUs, the same steps took 61 s, 15 s (1.4 GiB, a pause of 1.7 s) and 37 s, also
without a false failure and with equal output.

## What failed

- Plain `mpirun` of MPICH 5 with its shared memory transport did not finish 60 steps in the 75 s that
  it had. The reference therefore runs over TCP with the guest library, which makes waiting ranks block.
- An agent that was killed after a checkpoint could not bind its stream port for a minute. The first
  guess was a child that still held the listener. In fact, leaving `TCP_REPAIR` clears `SO_REUSEADDR`,
  so accepted sockets in `TIME_WAIT` blocked the port.
- ScaLAPACK's `xdlu` with iterative refinement and 40 x 40 problems never passed its second test under
  plain `mpirun`. Under `gang` it finished once, and once aborted with `MPI_ERR_TRUNCATE` on an
  overloaded machine. The defect is ScaLAPACK's: in 2.2.1, `pdlacon` reads an uninitialized `EST`, so ranks take different
  branches (Reference-ScaLAPACK issue 121, fixed by pull request 122). In 20 runs under `mpirun` over TCP, with the guest library
  but no VM, 5 passed, 14 timed out and 1 aborted with "Message truncated". With a preloaded wrapper that zeroes `EST`, all 20
  alternating runs passed. The test leaves refinement off.

## Where launch, pause and restart go

`perf` over all CPUs of an idle guest with 8 CPUs (Linux 7.3), 256 ranks on 8 hosts, as shares of all CPU time. One run each, before the
changes below.

| Phase | Time | Largest parts |
|---|---|---|
| Launch, MPICH 5 | 20 s | First touch of memory 43% (the ranks' buffers, staging memory, the first checkpoint's page cache); sandbox init 8% |
| Launch, MPICH 4, which connects all pairs | 36 s | Notified system calls 20%, of which dialing 5%; accepting 5%; the ranks 44%, over half of it polling and sleeping |
| Checkpoint, MPICH 4 | 2.7 s, pause 1.3 s | Pinning images 21% (after the pause); receive queues of 65,000 stream ends 12% |
| Restart, MPICH 5 | 9.4 s | Reading images 22%; forking the agent about 20% (page tables, their release at `execve`, copy-on-write faults); idle 20% |

| Change | Gain by itself |
|---|---|
| A launcher, started with `vfork`, creates each init with `CLONE_PARENT` | Restart with MPICH 5 from 9.1 to 6.3 s, and with MPICH 4 from 7.7-8.3 to 6.7-7.2 s. It adds one start of the binary, 5 to 10 ms, to each sandbox. A permanent launcher would save that, but its children would inherit an outdated CPU affinity |
| One name lookup for each host; no goroutine for option calls | Launch with MPICH 4 from 31.6 to 29.5 s (one run each, within the noise) |
| Up to 256 requests of a host at once, in place of 8 for each rank | Not measured. It applies with few ranks on each host: a cut then needs one round trip to 255 hosts, not 32 |
| Dial all hosts at once after streams to 24 of them | Not measured. With one rank on each host, a `connect` of an all-pairs job then takes one round trip, not three |

The launch of MPICH 4 has no dominant part left. It costs about 4 ms of CPU for each of its 65,000 connections.

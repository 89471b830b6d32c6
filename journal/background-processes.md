# Processes that outlive a rank's script

## Problem

`(sleep 14; echo 42 >level) >/dev/null 2>&1 &` lost its file, and the job succeeded. `mpirun` returns at once and lets such a process run on. A VM cannot
do that, and a process that never ends, such as a monitor, must not hold the job.

Whether a process will end is undecidable, so each rule errs somewhere. The choice is where.

| Option | Writers | Daemons |
|---|---|---|
| A fixed time: 10 s, or 60 s with an open output file (before) | Lost, whatever they do | Work |
| Wait until the PID namespace is empty | Exact | Hang until the time limit, or need a flag |
| Fail if any process is killed | Named | Fail, although they work under `mpirun` |
| A new session means a daemon | `setsid ./archive &` is lost | A monitor started with `&` hangs |
| Let sleeps expire early | Changes what the program does | A loop still never ends |
| Sample what the processes do, and kill pollers after 60 s (the second version) | Lost if they poll for over 60 s | Work, 10 to 60 s later |
| Sample what the processes do, and fail after 10 minutes of polling (chosen) | Complete, or named | Idle ones work. One that polls fails the job |

## The rule

Every 100 ms the init reads each thread's state, system call and count of context switches. Processes that are runnable, or wait for the job directory, for
75% of 10 s are working, and get unlimited time. One that waits for a timeout has something left to do. If
all wait without a timeout or a timer, nothing in the VM can wake them. Ten minutes without work fail the job by name.

A freeze interrupts every wait, so with checkpoints every 3 s a single long sleep would look like polling. `restart_syscall` does not identify the
interrupted waits, because an absolute sleep, as Python's, is restarted as itself. The agent therefore reports freezes, only while the init watches such processes.

One run each of the second version, with a checkpoint every 3 s except in the batch job:

| Background command | Job ends after | File |
|---|---|---|
| `sleep 75; echo`, in a shell and in Python | 76 s | Present |
| 70 s of computation, then `echo` | 71 s | Present |
| `sleep 20; echo`, in a batch job | 21 s | Present |
| `sleep 600` alone | 11 s | |
| A Python server in `poll` | 21 s | |
| A loop with `sleep 1`, or `time.sleep(2)` | 61 s | |

The first version counted a wait for the agent as idle. A static program that only called `stat` was then killed as a monitor after 60 s, and the job succeeded without its file.
Such waits and the tracer's stops now count as work, except in calls such as `accept`, which wait for a peer.

## Loops and timers

The second version took a process that had woken three times in 60 s for a monitor. `for i in $(seq 150); do sleep 1; done; echo 42 >level` makes the same calls as a
monitor until its last iteration, so no observation separates them, and its job succeeded without the file. One of the two has to lose. A forgotten monitor now costs
10 minutes and a failure that names it, and its job's files are still written. The other error lost a result with exit code 0.

`alarm(30); pause()` counted as idle. `/proc` shows whether a timerfd is armed, and that a POSIX timer exists, but nothing about `alarm`. Injecting `getitimer` would be exact,
but the init would compete with the agent for ptrace. So a process that catches or awaits `SIGALRM` counts as sleeping.

That missed a process that waits for its `alarm` to kill it, whose parent then goes on. So before a kill, the init has the agent's tracer stop each thread and inject `getitimer`.
The stop also shows the timeout of a socket. A freeze of the VM would have been less code, but a VM without its main process cannot be frozen. Notifying `alarm` and `setitimer` would
charge every program that uses them. One more sample follows the answer, for a timer that expired just before it.

## What remains

- An idle server whose event loop has a timeout, or that catches `SIGALRM`, fails the job like a monitor.
- A daemon that computes without end holds the job until its time limit.
- An idle server is killed even if ranks in other VMs still run and would call it later: `test/regression/leads/idle-server-is-killed-early`. Keeping it until all ranks have exited would decide that case.
  But a VM without its main process can be neither frozen nor restored, so the job would save no checkpoint and be held. It needs an image without a main process, or a main process that stays as a placeholder. Neither was built.

# Running system calls in a frozen guest

## Problem

Much of a process's state can be read or set only by the process itself: signal actions, timers, its mappings, epoll
registrations. A snapshot of a small rank needs about 100 such calls, and a rank with 512 sockets about 1,000 more. Replacing
those sockets takes about 3,500. The targets are 20 ms of job time per checkpoint and 25 ms of migration blackout.

## Options

1. **One ptrace round trip per call** (two stops each). It remains for mapping and unmapping the work area. Not measured for a
   whole snapshot. `Resume`, which makes one such call and detaches two threads, takes 0.15-0.6 ms when tracer and guest share
   a CPU and 1.0-5.4 ms when they do not, so thousands of calls cannot meet the targets.
2. **A compiled helper program loaded into the guest.** Not built: it needs a C toolchain or a second Go runtime.
3. **A loop of under 100 bytes that runs a table of calls** (chosen). One stop per batch, whatever its length.

Details that the choice forced:

- The loop ends with `tkill(SIGSTOP)`, not `int3`. The kernel resets the handler of a SIGTRAP that is blocked or ignored, and
  gfortran programs install one.
- No call can use another's result, so descriptor numbers are predicted. All lower numbers are filled with placeholders, and the
  file lands on its final number. Opening elsewhere and moving it would release the guest's POSIX locks at the `close`.
- Files travel one per datagram. Receiving 253 at once would grow the descriptor table, which in a threaded process waits for an
  RCU grace period (from the kernel's source; not measured).
- The tracer calls `wait4(-1, __WCLONE|__WNOTHREAD)`. That returns exactly its own tracees, takes no child from `os/exec`, and
  cannot deadlock on a killed leader whose threads are not yet reaped.

## Measurements

`go test -bench . ./internal/runtime/vm`: a guest with two threads and little memory; Linux 6.18, AMD EPYC, 32 vCPUs. **The machine was
overloaded throughout (load average 53-69), so the figures are upper bounds and vary by 5x.** Each cell is the range of the
medians, in ms, of 6 runs on four CPUs and 3 runs on one CPU, with tracer and guest confined to the same set.

| Phase | 8 sockets, 4 CPUs | 8 sockets, 1 CPU | 512 sockets, 4 CPUs | 512 sockets, 1 CPU |
|---|---|---|---|---|
| `Freeze` | 1.6-8.7 | 0.8-2.0 | 2.0-7.7 | 1.1-1.5 |
| `ListExternalFiles` | 0.4-2.6 | 0.2-0.3 | 5.1-26 | 5.0-6.3 |
| `Snapshot` | 5.2-34 | 2.0-5.1 | 11-48 | 6.4-7.6 |
| `Resume` | 1.0-5.4 | 0.2-0.6 | 1.4-5.0 | 0.3-0.4 |
| `ReplaceFiles`, with its descriptor scan | 4.0-11 | 2.2-4.5 | 21-70 | 33-37 |
| `PrepareRestore` (outside the blackout) | 51-109 | 53-107 | 43-124 | 52-152 |
| Final `Load` after a precopy | 3.9-8.2 | 2.2-7.6 | 4.0-14 | 2.9-12 |
| `Finish` and `Resume` | 6.8-13 | 2.3-7.7 | 18-47 | 15-44 |

An idle MPICH 4.0.2 rank (122 mappings, 2 threads, 588 KiB changed; 4 CPUs; 5 single samples after the first snapshot) took
1.1-4.4 ms to freeze, 8.9-14 ms to snapshot and 0.5-1.1 ms to resume.

On one CPU a checkpoint meets its target at both sizes (3-8 ms and 13-16 ms). **A migration with 512 sockets misses its target.**
A profile of `ReplaceFiles` shows no single cause: the tracer's time is spread over `readlink` of each descriptor (17%), sending
the files (17%), reading the epoll set (15%) and `fstat` (13%), and the guest's own calls come on top.

Not tried: pinning the tracer to the guest's CPU, which the difference between the columns suggests for busy hosts, and skipping
the `readlink` of descriptors that have not changed since the last freeze.

## What failed

- Files below `/proc` were first restored before the threads' names. Seeking in such a file fills its buffer, so the guest later
  read the restorer's name.
- A restored pipe whose writer had closed sometimes reported no hang-up. Another goroutine had forked to start a sandbox, and that
  child held the temporary write end until its `execve`. `Load` now waits for such children (`fork_barrier.go`).
- A precopy failed when the main process called `execve` during it. It now omits that memory, and the final snapshot has it.
- The clocks cannot be set when the restorer starts: in a migration that is long before the final snapshot, and the guest's clock
  would go backwards. `Finish` moves each process into a new time namespace before it creates the threads.

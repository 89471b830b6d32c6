# One tracer for freezes, corrections and signals

## Problem

Four bugs showed that results depended on the guest library. A static program got `EINTR` from `getsockopt`, a wrong offset after an append, `SIGBUS` in a private
mapping, and stale results of `FIONREAD` and of locks from the end. Each fix needs either a seccomp notification or a stop at the end of a call. But a notification
is interruptible until the agent has received it, so each new one widened the `EINTR` bug. And a thread has one tracer, while three parts already competed for it:
the freeze, the translation of `stat`, and the watchdog.

## EINTR

| Option | Result |
|---|---|
| Force `SA_RESTART`, and let a stub in the guest produce `EINTR` for calls that wait | The stub cannot tell a restarted call from one that has not begun: both have the instruction pointer at `syscall`. Not built |
| A stub that repeats a call after `EINTR` | The signal frame no longer has the call's number. Not built |
| `SECCOMP_RET_TRAP` | A blocked `SIGSYS` kills the process. Not built |
| Trace every process | Exact, but no debugger could attach to any rank, and LeakSanitizer traces its own process |
| Trace from the watchdog, which hands threads over for a freeze | They run untraced during each handover, just when the signals of the pause arrive |
| **Trace in the agent, only the processes that need it** | Chosen |

A process is supervised if it lacks the library, or installs a handler without `SA_RESTART` for a signal that recurs. The agent learns of a new program at its
`arch_prctl(ARCH_SET_FS)`: the libraries are mapped by then, and no handler exists that could interrupt this notification. `execve` has neither property. Handlers for
`SIGINT`, `SIGHUP` or `SIGCHLD` do not count, because Python, UCX and dash install them, so nearly every rank would be traced.

At a signal, the tracer changes `ERESTARTSYS` to `ERESTARTNOINTR` if the call would not wait. For descriptors it polls. For `flock` and `F_SETLKW` nothing shows whether the
call had reached the kernel, so it injects the nonblocking form. A blocking `connect` keeps its `EINTR`, which Linux can also return.

What went wrong on the way, or would have:

- Linux queues even ignored signals for a traced thread, which interrupts `epoll_wait` and shortens writes. Such stops now continue the call as a freeze does. They must not
  touch the signal mask: ptrace cannot set that of `ppoll`, and the signal would be queued again without end.
- `PTRACE_DETACH` makes the kernel restart a call, but `PTRACE_CONT` from a system call stop does not. A supervised thread resumes through one more interrupt.
- `PTRACE_SEIZE` deadlocked with `execve` in the first test. The kernel had attached threads that the tracer did not know yet, so nothing reaped them.
- `sendfile` between two memory files fails with `EINTR` under plain Linux too. The test had assumed otherwise, and failed in its reference run.
- Each stop sends the agent a `SIGCHLD`, and one run in about forty then restarted with "not pollable". The seccomp listener's `poll` takes its lock interruptibly and reports
  `POLLERR` if that fails, which Go's poller treats as an error of the descriptor. Any signal could have caused that before. The poller now watches an epoll instance around the listener.
- The watchdog cannot attach to a supervised thread. It sends a signal that the thread ignores, at which it stops for as long as the agent is paused. `SIGSTOP` would reach
  threads that block all signals, but one that outlived its tracer would stop the job for good.

The tracer's thread waits in `wait4`, and a real-time signal wakes it for a request. With `SIGCHLD`, every event would wake the tracers of all VMs. The thread exits when it has no tracee.
As a stress test, a build that supervised every process passed the reproducers about signals, timers, stops, `vfork` and `execve`.

## Debuggers

A comparison with b55ae3e showed what supervision had broken: a program with `-fsanitize=address` and a `SIGUSR1` handler exited with 1 and lost its buffered output, because
LeakSanitizer could not attach, and `env -i strace` failed. Exempting programs that map a sanitizer would have left `gdb -p` broken, and a wrapper in the guest library misses
LeakSanitizer's inline calls. So seccomp notifies the three requests that attach, and the agent detaches from their target first. The caller repeats its call meanwhile:
if it waited in the notification while a freeze held the target, neither could go on.

## The library's patches of write and lseek

The patch of `lseek` is gone. `SEEK_END` sends a `GETATTR` with a handle, and the agent repeats the call only if the kernel's size differs from the answer.

The patch of `write` was removed in 2e246d0 and put back in the next commit, as a fast path only. Two ranks on two hosts of a busy machine, µs for each call, in the two
quieter of three alternating runs:

| Build | Both append 100 B | They take turns, with a barrier |
|---|---|---|
| b55ae3e | 158, 164 | 435, 614 |
| Patch, tracer for the rest | 195, 148 | 573, 451 |
| Tracer only | 228, 239 | 704, 746 |

## Variables with the names of functions

A preloaded `times` hid a library's variable `times`, and the program crashed. The library now exports such short names only under glibc's symbol version, which a reference to a
program's own symbol lacks. It does not do that for all names, because `dlsym` then misses them, and another preloaded library would bypass the CPU clocks. In the other direction,
a program's variable `access` captured the library's own calls, so its first constructor rebinds those.

## dlopen, and batch jobs

After a restore the loader's `fstat` is notified, so a handler for `SIGCHLD` or `SIGTERM` could still fail `dlopen`.

| Option | Verdict |
|---|---|
| Supervise every restored process with such a handler | Exact, but that is nearly every rank and shell. Not built |
| Block signals in `dlopen`, or repeat it | Constructors would run with that mask, and a wrapper changes the caller, whose `RUNPATH` the loader uses. Not built |
| Patch the loader's `fstat` | It has no symbol, and its code differs between releases. Not built |
| **Request supervision in `dlopen`, and jump to glibc's** | Chosen. It costs 13 calls of `sigaction` in a restored VM. Modules that glibc loads by itself bypass it |

A batch job has no guest library, and its `rename` is notified if two roots share a file system. Preloading a library would miss static programs, so such a job gets the tracer without the rest of a VM.
Starting `/bin/true` 1,000 times in such a job took 1,637, 1,360 and 1,283 ms, against 709, 782 and 681 ms before, alternately on four CPUs of a busy machine. In a moved rank it
took 2,110-2,262 ms, against 2,067-2,356 ms. The reproducer's timer of 100 µs starved the traced process when the whole cluster shared one CPU, so it now arms the timer once for each call.

## Modules that glibc loads

`iconv_open`, NSS and the unwinder call the loader directly. Wrapping each of them would be a list without an end, and the debugger's hook `r_brk` runs only after the `fstat`.
So the guest library patches the loader after all. It needs no symbol: it searches the code for `mov $NUMBER, %eax; syscall`, and replaces the move with a jump to a stub that repeats the
call after `EINTR`. glibc 2.36 has one such site for `stat` and one for `mmap`. If either is not found, `dlopen` requests supervision as before.

## Opens with `O_DIRECT`

These are notified too, and the library did not wrap `open`, so a handler for `SIGTERM` without `SA_RESTART` made them fail with `EINTR`. glibc never passes the flag itself, so exported
wrappers suffice, and `open` keeps its cancellation point and any other preloaded wrapper. `leads/direct-open-gets-eintr` failed in 5 of 5 runs before, and passed 20 of 20.

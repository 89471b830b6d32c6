# Continuing interrupted system calls

## Problem

A freeze interrupts every blocked system call. `epoll_wait` and `sigtimedwait` then fail with `EINTR`, a blocking `write` returns a
short count, and the remaining time of `poll`, `nanosleep` and `futex` exists only in the kernel, so a restore loses it. If such a
call simply starts again, a wait that is longer than the time between two cuts never ends.

## Options

None was timed; the choice is about correctness.

1. **Restart with the full timeout.** The wait may never end.
2. **Reduce the timeout in the argument register.** The system call ABI preserves that register, and inlined calls rely on it.
3. **End the wait from the agent at its deadline.** The agent cannot tell the same call from the next one in a loop, so it could
   end a wait early.
4. **Make the call from a trampoline** (chosen). About 30 bytes at the end of the guest's copy of the vDSO make the call with
   modified arguments, restore the registers from a frame below the red zone, and return. The frame holds the deadline, so the next
   freeze knows exactly which call it is. The same code continues a short `write`, or `recv` with `MSG_WAITALL` on a
   stream, and adds the counts.

`testdata/waits.c` runs ten kinds of wait, a 1 MiB write and a `recv` of 40 pieces, with 10 ms of running time between cuts. With checkpoints and with
restarts, each wait ends, none ends early, and the timeout register is unchanged.

## Limits

- Unless the kernel reports the remaining time, the deadline is counted from the first interruption. Such a wait ends late once,
  by less than its timeout, and never early.
- `writev`, `sendmsg` and `recvmsg` with `MSG_WAITALL` can return a short count, as after `SIGSTOP`. The timeouts of `SO_RCVTIMEO`,
  `SO_SNDTIMEO` and `io_getevents` start again.
- If something else stopped the thread first, only `restart_syscall` is visible, and a restored thread gets `EINTR`.

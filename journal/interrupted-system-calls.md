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
4. **Make the call from a trampoline** (chosen). About 40 bytes at the end of the guest's copy of the vDSO make the call with
   modified arguments, restore the registers from a frame below the red zone, and return. The frame holds the deadline, so the next
   freeze knows exactly which call it is. The same code continues a blocking `write`, `writev`, `send` or `sendmsg`, or a
   receive with `MSG_WAITALL` on a stream, and adds the counts. The remaining vectors lie in the frame.

`testdata/waits.c` runs ten kinds of wait, a 1 MiB write and a `recv` of 40 pieces, with 10 ms of running time between cuts. With checkpoints and with
restarts, each wait ends, none ends early, and the timeout register is unchanged.

## A restarted call looked like a short one

To restart a call, the kernel moves the instruction pointer back and copies `orig_rax` to `rax`, but leaves `orig_rax` set. A freeze that
arrived before the thread reached user mode saw `write` with a result of 1, or `sendto` with 44. The continuation skipped that many
bytes of the stream, and returned to the `syscall` instruction with a count as the call's number. It takes two freezes in quick
succession, as in a migration, or a thread that is preempted in that window.

`TestTransfersSurviveFreezes` checks bytes, counts, registers and the red zone while it freezes and replaces sockets in a tight loop. It
failed in 8 of 10 runs of 2,000 freezes. A thread is now taken to be restarting if `rax` equals `orig_rax` and its next instruction is
`syscall`. Since then it has passed 901,699 freezes on two contended CPUs. Earlier tests had paused between freezes.

## Limits

- Unless the kernel reports the remaining time, the deadline is counted from the first interruption. Such a wait ends late once,
  by less than its timeout, and never early.
- A call with more than 128 vectors left is continued only on the thread's own stack, whose size is known. On a coroutine's stack it
  returns a short count, as do `sendmmsg`, and `recvmsg` with a control buffer.
- `sendfile` and `splice` are continued unless the target is a pipe: there they are short in an undisturbed run too, and a continuation could
  wait for a reader that is the caller itself. `splice` and `copy_file_range` have their count in `r8`, so they use a second entry of the
  trampoline; the first keeps its address, to which signal handlers in older images return. `getrandom` and reads of `/dev/urandom` and
  `/dev/zero` also end early at a stop, and are continued.
- `SO_RCVTIMEO` and `SO_SNDTIMEO` belong to the socket, so a continuation cannot shorten them. The frame holds the deadline, and the first
  stop after it ends the call.
- If something else stopped the thread first, only `restart_syscall` is visible, and a restored thread gets `EINTR`.

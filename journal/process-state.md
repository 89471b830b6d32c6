# Process state that changed at a move

## Problem

Probes found state that a restore lost: the nice value, the mode of an eventfd on Linux 6.1, AIO contexts, and reported epoll edges.
`OMP_PROC_BIND` failed with `EINVAL` on other CPUs, 0.2% of notified calls failed with `EINTR` under a 100 Hz timer, and an unread
datagram held a job forever. Going through all per-process state (docs/process-state.md) found more. The PID counter started again, so a
script that names files by `$$` could overwrite them. `SIOCINQ` stops at an urgent mark even after its byte was read, so the capture
missed the bytes behind the mark. UDP to another rank vanished in the dummy interface.

No option below was timed. The choices are about correctness.

## CPU affinity

1. **Drop the OpenMP variables.** It misses every other caller.
2. **Translate masks in the agent.** It binds for real, but makes `pthread_create` a notified call that can fail with `EINTR`, has no
   exact mapping between CPU sets of different sizes, and loses the binding when the agent changes the cpuset. On shared CPUs it would
   put thread 0 of every rank on one core.
3. **Ignore the call in the filter, and record masks in the guest library** (chosen). Nothing can fail, static programs included, and
   the masks move with the memory. The kernel balances the threads over the rank's CPUs.

## EINTR from notified calls

The kernel returns `ERESTARTSYS` until the agent has received the notification, and the agent never learns of such a call.

1. **Force `SA_RESTART`** changes the calls that really block.
2. **`SECCOMP_RET_TRACE`** needs a permanent tracer, which then stops the guest at every signal.
3. **Repeat the call in the guest library** (chosen). `accept` and an AF_UNIX `connect` are repeated only if they would not block. Static
   programs, inline system calls and calls inside glibc still get the error, which they can see.

## Datagrams and urgent data

Datagrams are peeked with `SO_PEEK_OFF` and restored through a raw socket, since their source port may be taken. Such a peek returns an empty
datagram only once, so a queue that has one is received and queued again. Reading `SO_ERROR` clears it, so an ICMP message sets it again.
An urgent byte is saved as an offset in the inbound bytes. TCP has `SO_PEEK_OFF` only since Linux 6.9, and older kernels refuse a mark
behind unread bytes. The sender's urgent pointer cannot be read at all, so a byte that is over 64 KiB behind a closed window becomes ordinary data.

## epoll

fdinfo does not show the ready list. The capture calls `epoll_wait` and raises the consumed events again; the restore adds the reported
registrations first and consumes their events. Only targets that cannot change during a freeze are treated so: suppressing the edge of a
socket whose bytes were still in flight would hang the reader.

`connect` and `listen` find duplicates and registrations with `kcmp`, one or two calls for each descriptor number. Notifying `dup` and
`epoll_ctl` instead would slow MPI's progress loop. A registration's key includes the descriptor number, so a thread with a private
descriptor table moves it.

## CPU time of static programs

A restored sandbox sends unmarked `getrusage`, `times` and CPU-time `clock_gettime` calls to the agent, which adds the earlier time. The guest
library marks its own calls. The library in an image of the first release does not, so the agent leaves every process that maps it alone.

## Not verified

The AMX path (one tile instruction before the registers are set) follows the kernel's lazy allocation of the XSAVE buffer. No machine with AMX has run it.

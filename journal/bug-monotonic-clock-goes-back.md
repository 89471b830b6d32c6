# The monotonic clock went back

Found by an independent test of known limits (model-labelled). It stepped back by seconds after a resume.

Cause: a thread that a signal handler had interrupted in the vDSO added the new time namespace's offset to a reading from before the cut.

Fix: the guest library repeats a reading that a restore has interrupted. A static program has no such library, and keeps the bug if it ignores `SIGTRAP` or is in such a handler at the cut.
A search of stacks for signal frames was rejected, because a stale frame would refuse every cut.

Test: `test/regression/leads/monotonic-clock-goes-back`.

Cost: two more loads in `clock_gettime`.

## Static programs

| Option | Result |
|---|---|
| Remove the vDSO at `execve`, or patch it to make system calls | Every reading becomes a system call that runs the seccomp filter. Not built |
| Put the library's retry into the process's copy of the vDSO | It needs relocating the entry instructions of each kernel build. Not built |
| Complete the interrupted reading from the signal frame at the cut | A stale frame would make it write to live memory. Not built |
| Step out of the vDSO before a handler runs (chosen) | The agent already sees each signal of a process without the library |

A step resets an ignored `SIGTRAP`, so the action is saved and set again. A cut that finds `SIGTRAP` pending is repeated instead of saving the thread in the vDSO.
What remains is a handler that starts in the vDSO while `SIGTRAP` is pending and blocked, and lasts until a restore.

Cost: only signals that arrive inside the vDSO. A static program that does nothing but read the clock, under a timer of 100 Hz, made 14-16 million readings
a second instead of 26-27 million, at a load average of 100 and including the cost of tracing its signals. `TestMonotonicClockDoesNotGoBackInInterruptedReading` fails without the fix.

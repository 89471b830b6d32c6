# Moving a VM to another kernel

## Problem

A process holds pointers into its vDSO, whose code reads data pages in a layout of one kernel build. The CPU class therefore held a hash
of the vDSO. A fleet with two kernels had two classes, and a drain could not move jobs to upgraded hosts.

## Options

1. **Patch the saved vDSO's functions into system calls.** It works under every kernel, but makes each clock reading a system call for
   the rest of the job. Not built.
2. **Keep the host's vDSO at a fixed address, behind a jump table.** Repeated moves cost nothing, but a signal handler that returns
   into a replaced vDSO would run other code. Not built.
3. **Turn the saved vDSO into anonymous memory that jumps to the host's** (chosen). The next snapshot saves it like any memory, so a
   later move needs no special case. Each change of kernel leaves two or three small mappings and one more jump.

The old data pages become zeros. Old code that still runs then finds no clock source and makes a system call, and so does `getrandom`.

The CPU class also came from the flags in `/proc/cpuinfo`, which new kernels add to. It now comes from `CPUID` and `XCR0`, without the bits
that microcode updates add.

## Threads inside the vDSO

`time` and the coarse clocks have no fallback, so they would return zero. Under the same kernel too, a thread that had read one host's
clock could add another host's time namespace offset. A snapshot therefore single-steps such a thread out of the vDSO. A precise clock
retries when a tick passes between its steps, so stepping also ends at the start of the retry loop, where the thread holds no clock
data. That rule was first applied to every loop, but on a loaded host a coarse clock retries too, and the test failed in 1 of 65 runs.
It now needs a read of the cycle counter; a coarse clock that does not return within 1,000 steps makes the cut fail as transient.
The steps were not timed. A signal handler that interrupted a clock function and is active at the cut is not covered.

## Result

A 2-rank `shallow_water` job moved 256 times between separate machines with Linux 6.18 and 7.3, and restarted 32 times. Its output and
files equalled those of an undisturbed run. `TestClocksWorkUnderAnotherKernel` takes a process through 12 generations on one kernel.

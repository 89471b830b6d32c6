# A child of vfork that blocks before execve

## Problem

The parent waits inside the kernel, where ptrace cannot stop it, so neither its registers nor anything that needs an injected call can be read. Each cut was refused,
the job was held, the hold stopped the child too, and the job failed by name. A file action of `posix_spawn` that opens a named pipe is enough.

## Options

Only the last was built.

1. **Let the child run while the job is held.** That helps only if it waits for time or for the host. If it waits for a frozen process, a named failure becomes a hang.
2. **Turn `vfork` into `fork`.** `posix_spawn` reports its errors through the shared memory.
3. **Release the parent at the cut**, by having the child create a thread and exit. The child would go on with a zombie as its leader, which every use of `/proc` and pidfds would have to know.
4. **Save the parent at `PTRACE_EVENT_VFORK`.** Its registers are readable there, but no call can be injected.
5. **Notify `vfork` and `clone`, and emulate the wait in the agent.** It would cover static programs. But each spawn would cost a ptrace stop, the call could fail with `EINTR` in
   programs that are not traced, and the image would need a state for a thread that the tracer holds.
6. **Wait in a futex in the guest library** (chosen). `CLONE_CHILD_CLEARTID` fires in `mm_release`, exactly where the kernel ends a `vfork`. The parent is then an ordinary sleeping thread, and the
   image needs one flag: the child shares its parent's memory.

## Details

- A child of `vfork` overwrites the stack, so the parent waits on 1 KiB of thread-local storage.
- No handler may run in the parent meanwhile, so all signals are blocked. After 100 ms those without a handler are unblocked, since they would kill a parent in `vfork` too.
- glibc's `posix_spawn` tries a hidden `clone3` wrapper first, whose flags seccomp cannot read. The filter answers `ENOSYS`, and the library replaces the entry of `clone`.
- A process cannot enter a time namespace once another uses its memory, so a restore sets the parent's clocks before it creates the child.

A freeze no longer waits for such a child, so ordinary spawns now reach this path. A program that spawns without pause from two threads went through 100 checkpoints, 50 moves and 50 restarts,
in two runs, without an aborted cut.

Programs without the library keep the named failure: `test/regression/leads/static-blocked-vfork-fails-job`.

The first version assumed that only the kernel looks at `CLONE_VFORK`. But gdb takes a child without it for a copy and removes the breakpoints from what is the parent's memory, and Valgrind
aborts. Under either, the library now keeps the kernel's call. That costs a read of `/proc/thread-self/status` for each child.

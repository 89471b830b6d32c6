# The sandbox's init

## Problem

All processes of a guest must share one seccomp listener, a restored process needs its old PID and
clocks, and the sandbox must die with the agent. The agent serves the job directory, so it must not
touch that directory itself.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| What is PID 1? | The agent's binary, executed again | The guest: PID 1 ignores signals and must reap orphans. A C program: the build would need a C compiler |
| How are guests started? | `clone3` and a prepared list of system calls | `syscall.ForkExec` cannot select a PID |
| How does it die with the agent? | End of file on the control socket | `PR_SET_PDEATHSIG` fires when the parent thread exits |
| How are nested user namespaces denied? | `max_user_namespaces=0` | seccomp cannot read the arguments of `clone3`, which a restore needs |
| What is `eth0`? | A dummy link, else a veth | TUN needs access to `/dev/net/tun`. The test kernel has no dummy driver, so only veth is tested |
| Mount points in read-only directories? | Cover the directory with a tmpfs and mount its entries again | Creating them on the host changes it |
| Host UNIX sockets? | Hide those in `/proc/net/unix` at the start | Denying `AF_UNIX` breaks guests. An overlay changes the identity of mapped files |

A socket that is bound later, with a relative path or in another network namespace is not hidden, and
neither is a FIFO. A guest can use one that lies below a mount if its permissions allow it.

## What failed

The init's threads take PIDs in the guest's namespace, where a restore may need them. The init starts
spare threads before it moves the PID cursor to 300. Three were too few, because `os/signal` occupies
two for good: a test found a thread with PID 543. With eight, 60 runs of that test passed.

## Cost

`go test -bench Start` on 2 CPUs of a 32-vCPU AMD EPYC machine with a load average near 50: 32 ms for one
sandbox, 6.1 s for 256 at once, and 1.3 MiB of anonymous memory for each init. That is the test binary.
In one trace, the `gang` binary spent 50 ms in package initializers, which allocated 2 MB, and 32 ms of
that came after this package's. In another, while many network namespaces were being created, one etcd
initializer alone took 378 ms to dump the routing table. The init is therefore entered from this package's
initializer, which also spares every `main` and `TestMain` a mandatory first call. On 4 busy CPUs the gain did
not show: `gang run -n 64 /bin/true` took 1.58, 1.66 and 1.15 s before, and 1.68, 1.43 and 1.55 s after.

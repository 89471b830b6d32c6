# Netlink sockets at a cut

## Problem

`MPI_Init` lists the network interfaces a dozen times over netlink. Each request can wait for the rtnl lock, which all namespaces of a
host share, and a freeze waits for that call. On a busy host nearly every freeze therefore ended with a reply unread. A rank that a hold
stopped there could neither be saved nor run, and jobs with intervals of a few seconds restarted or failed.

## Options

1. **Let the rank run until it closes the socket,** for up to 3 s. This was the first fix, removed in `aa68a14`. It made the hold late,
   which broke P2.
2. **Save the reply.** Only the kernel can send a message with port 0, and glibc ignores all others. Repeating the request at the
   restore would need the request, which nobody has seen.
3. **Save idle sockets, and let one thread finish its reply** (chosen). The freeze is immediate. The snapshot traces the system calls of a
   thread that has just used the socket, and allows only receives from it, for at most 2 ms of CPU time. Other threads stay frozen.

Of 100 cuts of a guest that lists interfaces in a loop (`TestMostCutsInNetlinkExchangesSucceed`, three runs each), 85 to 87 failed when
only idle sockets were saved, and 0 to 1 when the reply is finished too. A failed cut is repeated.

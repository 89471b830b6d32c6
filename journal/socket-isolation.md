# Calls on a socket of another network namespace

## Problem

A stream between hosts is a socket of the host's network namespace, and so are the PMI socket and a listener's pair. `SIOCGIFADDR` on one returned the host's addresses
(`leads/rank-lists-host-interfaces`). The agent also let `bind`, `getsockname` and all options of a guest's own sockets run natively. Another thread can put an injected socket under
the descriptor number first, and so read the host's address, join a multicast group there, or bind a port once a reset has freed the socket's own.

## Choice

A call runs natively only if its register arguments, which no thread can change, make it harmless on every socket. The agent executes the others on its duplicate.

| Call | Handling |
|---|---|
| ioctls 0x890b to 0x89ff but `SIOCOUTQNSD`, and 0x8b00 to 0x8bff | Queries run on a socket of the guest's namespace. Refusing all was no option, because MPI libraries list interfaces this way |
| Options | Those of TCP, UDP and netlink, most of `SOL_SOCKET` and a list of plain IP options run natively. Other IP options can only be read |
| `getsockname`, `getpeername` | On the duplicate |
| `bind` | On the duplicate, by a thread with the caller's root, umask and effective IDs, and no capability |
| `listen`, `accept`, `shutdown` | Natively: the kernel refuses the first two on a socket that was ever connected, and the third affects only that socket |

Rejected for `bind`, from the kernel's behaviour and without a trial: Landlock's TCP rules need Linux 6.7, and an accepted socket cannot lock its port as a bound one does.
A netlink `bind` must stay native, because the kernel takes the port from the caller's process ID. Its address is too short for TCP.

The launch of 2 ranks of MPICH 4 took 240 to 290 ms instead of 170 to 210, because UCX makes about 260 interface queries in each rank, and each is now a notification. Keeping the query socket then
cut one from about 150 µs to 90-130 µs on a busy machine. The filter's rules for sends add about 35 ns to each.

## State that Linux does not show

| State | Handling | Rejected |
|---|---|---|
| `SO_PEERCRED` | The agent makes `connect`, and a restore `listen` and `socketpair`, so the kernel stored the agent. The guest's process ID travels as a supplementary group of the calling thread, or in `SO_MARK` | A table by peer inode, which loses a client that has closed before the `accept` |
| A socket that another process holds at `connect` or `listen` | An epoll instance shows in constant time whether the old socket still exists. Only then does a freeze replace it everywhere | Scanning all descriptor tables at each `connect` |
| A pending reset before unread packets | The peek consumes it, so the guest gets a rebuilt socket before it resumes. Like a restored one it has no address | Postponing the cut, which could last for ever |
| Epoll edges of streams | The image has the poll result and unread bytes as of the last edge. The new socket has an edge only if it differs | |
| The size of a `recvmsg` control buffer | Linux overwrites it when a freeze shortens the call. Calls with `MSG_WAITALL` are notified, and the agent copies it into the padding of the `msghdr`, where images include it | Continuing without the buffer, which would discard descriptors |

The sender of an unread message (`SCM_CREDENTIALS`) is not restored, because a restore queues messages before it has created every process. Such a message now postpones the cut, or fails the job by name.

Two wrong guesses. State D of the caller was taken to mean that the freeze had interrupted it, but `SECCOMP_IOCTL_NOTIF_ADDFD` alone causes that state; the freezer now reports its threads.
And an `EPOLLOUT` edge was kept whenever bytes were unacknowledged, for fear of a write that had failed for lack of memory. Delayed acknowledgments made that true after every move,
and such a failure shrinks the buffer, so the socket does not poll as writable anyway.

## `SO_PEERCRED` without root

A user namespace with one ID cannot set groups, so the peer was process 0. The process ID is the only other credential that varies, so a child
that shares the agent's memory and descriptors makes the call, and a table maps its ID to the guest's. The first query copies the answer into `SO_MARK`, and each
checkpoint makes one, so a later reuse of that ID does no harm. Letting the guest connect by itself would reopen the race above. A queue of clients for each
listener would need an `accept` in the agent, and a key for listeners whose relative paths are equal. Neither was built.

# A local cluster that can be revived and leaves nothing behind

`gang up` must be idempotent, revive a killed node, and work while other clusters start on the same machine. `gang down` must find
every process, also a stopped one, and never signal a stranger.

## Which nodes run

| Option | Problem |
|---|---|
| Process ID files | Stale after SIGKILL or a reboot, and the ID can be reused. Not built |
| A supervisor process | One more process that can die, and it would restart the agents that a fault test kills. Not built |
| `flock` on a file per node | Children inherit it, and the kernel does not name the holder. Not built |
| POSIX record lock on a file per node | Chosen: it vanishes with the process, `F_GETLK` gives the process ID, and it keeps two daemons out of one directory |

Signals go through a pidfd, opened between two readings of the lock's holder.

The first version called the cluster ready once the leader listed all hosts. With three managers it returned while two had not yet
logged that they were ready, so a node now locks a second byte when it is ready. A host that was killed a moment ago can still hold
its lock and be listed as ready, so `gang up` also completes a TLS handshake with each host that it did not start.

## Ports

Ports are stored, because `client.yaml` and etcd's membership name them. Probing for free ones races with other clusters, and says
nothing about a stopped cluster's ports. Passing listening sockets to the nodes would fix only the race, and etcd opens its own.
Each cluster therefore takes one random address of 127.0.0.0/8, and a random range below the ephemeral ports. The collision rate
was not measured.

## Stopping

With three managers, `gang down` took 3.07 s, against 0.08 to 0.10 s with one: the followers exited on SIGTERM, and the leader did
not until SIGKILL came after 3 s. A manager has nothing to clean up, so it now gets 0.5 s.

## Times

Four new hosts, on 4 CPUs of a shared 32-core machine with a load average near 30:

| Managers | `gang up`, in seconds | `gang down`, in seconds |
|---|---|---|
| 1 | 0.31, 0.42, 0.42, 0.41, 0.35 | 0.08, 0.09, 0.08, 0.08, 0.07 |
| 3 | 1.39, 0.88, 0.95 | 0.58, 0.58, 0.59 |

Eight clusters started at once all came up.

## Without root

Agents need `CAP_NET_ADMIN` for `TCP_REPAIR`, so all nodes share one user and network namespace. Clients could enter it too, but a
Go process cannot join a user namespace, and programs that use the Go client would not work. One process instead keeps the
namespaces and forwards the nodes' addresses from outside, and nodes join through `nsenter`. The development machine gives only
root access to `/dev/fuse`, so this mode was tested as root with `--user-namespace`; an unprivileged user was tested only as far as
the message that names `/dev/fuse`.

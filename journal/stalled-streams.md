# Streams that stay idle after an outage

## Problem

TCP's timers double during an outage. The agent limited the retransmission timer of open sockets, which left three cases: a socket that its guest had closed, one whose peer had opened a full window
during the outage, and one whose own host had refused its packets. The last two wait for the timer of window probes. After an outage of 29 s, each stayed idle for about 24 s, and now for 1 to 2 s.

## Options

| Option | Verdict |
|---|---|
| A permanent `TCP_RTO_MAX_MS` | Linux then aborts a closed socket with a full window, and an open one after 15 unanswered probes |
| Hold a duplicate of every socket | The guest's close would take effect only when the agent polls for it |
| A keepalive or `TCP_REPAIR_OFF` at the receiver | Its segment is out of the window, so the sender ignores the window in it |
| `TCP_REPAIR_OFF` at the sender | Built first, and it cured the full window. It needs a descriptor, and a lock against the cut's use of repair mode |
| **An ICMP message over loopback for each doubling** | Chosen for retransmissions. It also replaces the clamp of `TCP_USER_TIMEOUT` before Linux 6.15, with which an agent that stalled for 3 s lost the stream |
| **A window probe from a raw socket** | Chosen for unsent bytes. It works for closed sockets too |

Both need absolute sequence numbers, which the agent reads in repair mode before a guest gets the socket. The probe repeats an acknowledged number, so the peer can only answer it.

The first guess was that the closed socket of the reproducer was retransmitting. The ICMP messages passed their own test and left the script failing: its firewall refuses the packets on the sender's host, so the bytes count as unsent.

## Cost

Eight more system calls for each end of a stream between hosts. During a silence and for 3 s after it, two more dumps of the host's sockets and two packets for each stalled socket, each second.
IPv6 and kernels before 6.15 were not run; the test of the latter passes an unknown option.

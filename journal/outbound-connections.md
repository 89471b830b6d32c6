# Outbound connections

## Problem

No job reached a server, so ecFlow's tasks never reported. A connection to the outside cannot be saved, since its other end takes no part in a cut. Yet a move should keep it,
a broken one must not look complete, and a message must not precede the files that it announces.

## Options

| Option | Result |
|---|---|
| Inject a socket of the host's network | Not built. It is the fastest, but nothing can hold its bytes back, every move resets it, and the guest would own a socket that can reach anything after a disconnect |
| A proxy on the rank's host, and moves that wait for its connections | Not built. A worker's connection lasts for the whole job, so that rank would never move |
| A proxy that is a pseudo-rank of the virtual network | Not built. It would have to take part in every capture and reconnection |
| **A relay beside the guest, and a gateway on the coordinator's host** | Chosen. The coordinator's host changes only with the incarnation, and also knows what is published. Requests name byte offsets, so a destination host continues from the image, and repeating one is harmless |

The guest's own socket is connected to the relay inside the guest's network namespace. Nothing is injected, so its options and epoll registrations stay, and a batch job uses the same code.

## What the first design missed

- **A crash causes messages.** When a host dies, the surviving tasks fail before the job restarts, and a script's error trap calls `ecflow_client --abort`. The restart undoes the failure but not the report.
  The ecFlow runs did not show it; it was found by comparing this path with the log's. The log waits for two heartbeats of every host, which would add at least 200 ms to each write. The gateway instead asks each host, in one round trip.
- **The wait for publication takes a cut after the write.** A program that writes, closes and exits would lose its message in a restart from that very cut. So a connection that has carried nothing is opened again, and a rank's exit is withheld until its bytes are sent.
- **The end of a stream** was planned to wait for publication too. It announces nothing, and would have cost each request a second cut.
- A restored socket got the saved `TCP_MAXSEG` of a loopback connection, which Linux refuses, and the job failed after 12 restarts.
- The description of a job that a migration sends lacked the cluster's destinations, so only `--connect` survived a move. The test of name resolution found that.

## Measurements

A Python client and server on four vCPUs of a busy machine, three alternating runs, with nothing to publish.

| | Host | `gang run` | `gang batch` |
|---|---|---|---|
| Download, MB/s | 2,478 to 3,308 | 128 to 177 | 206 to 336 |
| Upload, MB/s | 2,431 to 3,982 | 202 to 283 | 351 to 488 |
| Round trip, ms | 0.07 to 0.11 | 0.64 to 1.13 | 0.19 to 0.34 |
| Connection with one request, ms | 0.34 to 0.56 | 2.2 to 3.3 | 1.1 to 1.5 |

Each direction has one request outstanding and copies its bytes several times. That suits reports and forcing files, and was not optimized.

An ecFlow 5.15 suite submitted a model with `sbatch`, and a task for each of six forecast hours, which a meter triggered and which read that hour's file. It gave the products of an
undisturbed run through a move and three host crashes: directly after `--init`, in the middle, and directly after `--complete`. ecFlow let the repeated `--init`, meter, label and `--complete` pass.
A short task that repeated `--init` after its `--complete` was blocked as a zombie, until the suite had `zombie ecf:fob::`.

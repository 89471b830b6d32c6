# Where the time of `scaled-night` goes

`bench/scaled-night/run` has the proportions of [the lab's job](full-size-job.md) on one machine: an image takes a tenth of the interval of 60 s on a normal link, a disk holds 3.1 to 3.3 images,
40% of the memory changes, and a step sleeps for 0.5 s and has eight collectives. Each run has two commits, a host failure during the third save, and two more commits. The ranks check their memory, and the output is compared with a closed form.

| Shape | Ranks | Hosts | Links, Mbit/s | Staging memory |
|---|---|---|---|---|
| `presave` | 12 of 352 MiB | 15 | 504; one has 168 and one 63 | 72 MiB |
| `wide` | 32 of 96 MiB | 36 | 145; three have 48, 29 and 14 | 52 MiB |

Times are seconds from the start of a phase. The limit is a host's mean stored bytes at the normal link's rate. *Waiting*, *link* and *CPU* are means until 90% of the hosts had finished: the share of the time after a host's own end,
the share of its link's rate in use, and the agent's cores. The stores are in a tmpfs, so no time goes to a disk. *Sent* is the traffic over the stored bytes, and *step* the mean step over the quiet one; a held job has none.

## Before any change: 63f684ac

One run of each shape with seed 1, on 8 CPUs of a shared machine. Both ended with the right output.

| `presave` | Limit | Half | 90% | Last | Waiting | Link | CPU | Sent | Step | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| First presave | 1.2 | 2.2 | 17.7 | 44.1 | 70% | 7% | 0.09 | 1.24 | 1.4 | Its replica host has the slowest link |
| Save 1 | 5.1 | 6.9 | 18.7 | 49.1 | 49% | 41% | 0.23 | 1.11 | 1.8 | Its own link is the slowest, and needs 41 s |
| Save 2 | 1.5 | 3.4 | 6.9 | 13.6 | 39% | 29% | 0.23 | 1.02 | | The same, 12 s |
| The restore | | 1.1 | 1.1 | 1.1 | 12% | 6% | 0.58 | | | No tail |
| Save 3 | 2.4 | 3.9 | 10.9 | 20.6 | 48% | 32% | 0.19 | 1.02 | 1.3 | The same, 19 s |
| Save 4 | 2.4 | 4.0 | 25.2 | 51.7 | 66% | 18% | 0.11 | 1.23 | 3.6 | Its replica host's disk was full, and the replacement was the slowest host again |

| `wide` | Limit | Half | 90% | Last | Waiting | Link | CPU | Sent | Step | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Save 1 | 5.6 | 10.8 | 22.7 | 56.9 | 46% | 29% | 0.10 | 1.07 | 3.0 | A slow replica host, which was never replaced |
| Save 2 | 2.2 | 3.5 | 4.6 | 17.1 | 23% | 51% | 0.19 | 1.04 | | The same |
| The restore | | 1.2 | 1.3 | 1.3 | 15% | 3% | 0.19 | | | No tail |
| Save 3 | 2.2 | 3.6 | 9.3 | 23.5 | 55% | 26% | 0.11 | 1.09 | 1.0 | Another writer, with a normal link |
| Save 4 | 2.2 | 3.7 | 4.2 | 15.7 | 14% | 54% | 0.19 | 1.02 | 1.0 | As in save 1 |

| Whole run | Steps | Quiet step, s | Mean | Slowest 1% | Holds | Aborted cuts without a fault | Reported goodput |
|---|---|---|---|---|---|---|---|
| `presave` | 166 | 0.72 | 1.67 | 28.8 | 2 | 5 | 0.44 |
| `wide` | 141 | 0.76 | 1.28 | 4.1 | 2 | 0 | 0.67 |

- **It is the tail.** The median host needs 1.4 to 2.3 times its limit, and then waits. Between 49% and 73% of each save passes after the 90%.
- **A late transfer slows every step.** Past its deadline it keeps 4 MiB in flight, which overflows the queue of a slow link and gains no rate.
- **The leader does not remember a slow host**, and chose the slowest one as a replacement.
- **Five cuts aborted on one full disk**, on a host that had no more than its share of images.

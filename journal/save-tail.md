# The tail of a save

## The problem

In [`scaled-night`](scaled-night.md), half to three quarters of each save passed after 90% of the hosts had finished. [The first rule for slow paths](slow-replicas.md) waited for half of the hosts, guessed a copy's size from the others',
and could not tell which end was slow. So it needed a margin of two, and acted late or never. The leader forgot each finding. Past its deadline, the slowest transfer also made all steps 1.3 to 3.6 times slower.

## Which end is slow

| Option | Result |
|---|---|
| Infer it from the hosts' other transfers | Used where it decides: a host with two slow peers and no fast one. A spare host has only one transfer |
| Send to both hosts for a while | Not built. Both would share the writer's link and CPUs, which are the suspects |
| **Try another host, and return if it is no faster** | Chosen. The old host keeps what it has, so a mistake costs about a window |

Writers report each copy's sent and remaining bytes. [transfers.md](../docs/transfers.md#slow-replicas) has the rules. How long a copy lags before a trial went through three versions:

| Version | Evidence | Result |
|---|---|---|
| c746b1ef | One window, and the next cut's gain counts | In `scaled-night`, slow receivers were replaced after 4 to 5 s. On nine machines, a healthy host's dip caused a trial, and it ended last, at 58 s against a median of 31 |
| 8aeac78d | Two windows | On 24 machines, virtual disks stalled for 10 to 40 s. Three trials made the save last 98 s, where all other hosts had ended by 36 |
| 3b39dbc0, ddf62223 | As long as sending the copy's present part again would take, unless it lagged in the previous cut too | At full size, 45 redirections in the first full cut, of which most early ones paid and all later ones returned. In the next save, one host was redirected after 125 s and ended last, at 246 s against 175 for the rest |

The first two were tuned to links whose rates are constant. No stall's end can be predicted, so the last waits for as long as a mistake costs. **It still loses on separate machines when a trial comes late in a save.**

## The window of a late transfer

A late transfer had 4 MiB in flight, which it needs [behind a queue of other traffic](background-transfers.md#a-late-save-behind-a-standing-queue). On a link of 17 MiB/s, that is a queue of 235 ms for each message of the ranks.
A probe cannot tell one's own queue from another's, and a window that follows the measured rate would shrink without end behind a foreign one. So the window tries half and twice its size.

| Steps during the saves of `presave`, over quiet ones | Runs |
|---|---|
| 4 MiB, 63f684ac | 1.41, 1.83, 1.31, 3.60 |
| The search, with chunks of up to a frame | 1.12, 1.04, 1.06, 1.96 |
| And chunks of at most half the window | 1.06, 1.04, 1.02, 1.02 |

Each row is one run, with other changes of this page too. The last figures of the first two rows include a full disk and a hold. At 14 Mbit/s, the least window is still 37 ms, and steps take 1.1 to 1.7 times as long.

## An earlier deadline

Eight ranks of 128 MiB on links of 190 Mbit/s, with 22 collectives in a step, and each deadline divided by a constant. One run each, side by side. The figures are from the last two saves, whose limit is 2.3 s.

| Divisor | Last host, s | Step during the save | Job time lost in a save, s |
|---|---|---|---|
| **1** | 4.0, 3.8 | 1.07, 1.07 | 0.3, 0.2 |
| 3 | 2.8, 3.1 | 1.25, 1.49 | 0.6, 1.0 |
| 6 | Half of the hosts: 2.8, 2.6 | 1.31, 1.12 | Not comparable: [another bug](bug-save-sends-surplus-bytes.md) sent whole images |

A third of the time gains a second and costs the job three times as much, so the deadline stays. The guess that it paces all hosts was wrong here: it is a floor that typical hosts never reach.
Instead, all writers get two thirds of the typical rate as a floor, which touches only those that lag. That was a response to dips on nine machines, which I took for a collapse of the pacing. On 24, such dips were disk stalls. Its gain alone is not measured.

## Moving ranks off a slow writer

The changed memory of such a rank crosses the slow link during the blackout: 3 minutes for 3.2 GB at 17 MiB/s. A slow writer that causes no hold costs only more frequent cuts. So the ranks move once holds and surplus cuts have cost as much as that blackout.
Only the coordinator's tests have reached that point; no run of real processes lasted long enough.

## What stands in the way

| Target | State |
|---|---|
| 90% within twice their own links' time | Mostly met in `scaled-night`, where the median host takes 1.4 to 1.7 times its limit. **Missed at full size**: the median host sends 60 to 70 MiB/s on a link of 129 |
| The last within 1.3 times its own link's limit | Met in the two default shapes. Of three runs with a slow spare host, one met it, one needed 1.44 in its first save, and one 2.2 throughout |
| No hold without a fault | Missed if one link cannot carry an image and its changes within an interval. A move cannot help, since it needs the same bytes |

At full size, a host's rate hardly depends on its link: those with 150 MiB/s sent 69, and those with 318 sent 77. Many stay near the controller's initial 32 MiB/s for 15 s. So the pacing of noisy paths is the suspect.
A variant in which only the window limits such a save [gained nothing on ten machines](full-size-job.md#a-question-for-ten-machines). It failed the test of a slow link's queue. It would not shorten a commit, which waits for hosts with stolen CPUs at their own links' limits.

The stream still paces the local write, so a slow writer's staging memory stays occupied until its copy is sent or redirected. Writing first and sending from the disk would add a read and a hash on the hosts that lack CPU time most. It was not built.

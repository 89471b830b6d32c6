# Admission, replicas and cut times

These choices follow from the requirements. Their effect on goodput was not measured.

## Backfill

| Option | Problem |
|---|---|
| Strict order | One large job leaves the cluster idle while it waits |
| Start whatever fits | A stream of small jobs starves a large one |
| Backfill only jobs that end before the first blocked job can start | Needs time limits, which most jobs lack |
| Any job may overtake the first blocked job, 8 times or for 5 minutes; after that, the previous rule | Chosen |

A job that would not fit even on the empty hosts that are up blocks nobody, because free slots would not help it.

## Storage as a resource

P2 bounds the time from one cut to the next cut's commit, so an interval must hold two transfers. Each rank is charged twice its
memory per interval against its host's bandwidth, like CPUs and memory. That gives the 109 s for 68 GB at 10 Gbit/s. The memory is
only a limit, and small jobs with intervals of seconds use little of it, so a host that states no bandwidth is not checked.

## Replicas

A second copy stays where it is, since a new holder needs the full image. A new one goes to another rack, and there to the host with
the fewest copies. Spreading lets a restart read from many disks. The price is that nearly any two simultaneous host losses, in
different racks, share some image, and its job then waits for one of the two hosts.

## Cut times

[staggering.md](staggering.md) has how cuts are kept apart, and [goodput.md](goodput.md) how often they are taken.

# Where a restart's time goes

## Problem

With 24 ranks of 128 MiB on four separate machines and two spares, steps advanced 15.6 s after a silent failure, of which 2.9 s were its detection. Nobody had divided the rest.
The guess was that tearing down and rebuilding the survivors cost much of it. That was wrong at this size:

| Step of a restart, before these changes | Seconds |
|---|---|
| Decision until the new coordinator has opened the job directory | 0.05 |
| Survivors, six on a host, from the page cache | 0.3 to 1.1 |
| The spare that got one lost rank, whose copy it held | 0.55 |
| The spare that got the other five, and downloaded them | 6.2 |
| New streams | 0.06 |

The scheduler packed lost ranks on one host, so one link carried them. `job_recovered` now has this division for every restart.

## Lost ranks

| Option | Result |
|---|---|
| Pack them | 6.2 s above |
| Up to four hosts, one for each 128 MiB | Chosen. With two spares, each loaded one local copy and two downloads: 2.5 and 4.1 s in the first run |
| Every spare | Not built. Each further host adds noise and failures for the rest of the night, and parts neighboring ranks |
| All copies on the spares | Not built. Two spares would receive the saves of four hosts, which doubles every save |
| A lost rank takes the slot of a survivor on its holder, which goes to its own copy | Chosen for images of 1 GiB and more, if the survivor is alone on its host. One image cannot be spread, and nothing is downloaded. Not timed |
| Download from the first suspicion, 1.5 s earlier | Not built. It would pre-empt the saves of a job that may have no fault |

A host's copies were already on different holders, and a read already alternated between two holders.

With paced transfers, two restarts loaded for 6.4 and 7.2 s. The repair of a lost rank's image goes to that rank's new host, and a read waits up to 2 s for blocks that another
download has begun. The restore thus waited for a repair that it had pre-empted. Once repairs no longer registered their downloads, two restarts loaded for 2.9 and 3.2 s. Those failed
earlier in shorter runs, so the comparison is not exact.

## Survivors

Nine ranks of 8 GB do not fit in the page cache, so a survivor would read 72 GB from its disk, of which most is still in its memory.

| Option | Result |
|---|---|
| Turn the process itself back | Not built. It has lost the capabilities that a restore needs, and its mount, seccomp listener and streams belong to the ended incarnation |
| `vmsplice` its pages into pipes, and kill it | Not built. Pipe buffers count against the user's limit, beyond which the kernel shrinks that user's new pipes, those of a restore too |
| Keep it frozen beside its successor, which reads its pages and frees them by injected `madvise` | Built in "Roll survivors back from their own memory, and spread a restart's downloads", and removed in ee256c4. The fault campaign reported 23 violations of P4 in 16 faults: two VMs in one slot |
| Copy the unchanged memory to staging memory, reap the VM, and load from there | Chosen. It costs one more copy. [Fast loads](fast-loads.md) removed its limit, the free staging memory |

The dirty tracker does not decide which pages are unchanged. It knows nothing before the second checkpoint or on older kernels, and during a save it refers to a cut that never commits.
Four sampled pages select each chunk of 2 MiB, and the load compares every kept page with its hash in the image. A wrong guess only costs time.

One rank of 7 GiB with 40% dirty, on a virtual machine with 8 CPUs, from `gang restart` until it runs:

| | First release | With kept pages |
|---|---|---|
| Read from the disk, page cache dropped | 7,290 MiB | 2,990 MiB |
| Disk of 230 MiB/s, page cache dropped, s | 31.8, 31.8, 32.0 | 24.0, 22.1, 22.2; with stripes 16.4, 15.5, 15.6 |
| Disk of about 1.9 GiB/s, page cache dropped, s | 4.6, 6.3, 7.8 | 6.5, 5.6, 6.0 |
| Image in the page cache, s | 2.7, 2.9, 3.1 | 2.0, 3.2, 2.4 |

The first version loaded in address order. It read the changed pages for 13 s, and then faulted in the kept ones for 8 s, probably because the hypervisor had reclaimed the freed memory by then.
Eight interleaved stripes overlap the two, and the load takes the disk's 13 s. The last two rows predate them.

The two columns ran on two machines at once, which were exchanged for the slow disk. Keeping 4.2 GiB and reaping the VM took 0.3 to 2.6 s. It gains only where the disk is the limit.
Ranks that rewrite all their memory keep nothing, and pay for the samples. After an agent's crash, its peers see their streams reset and may exit before they are frozen.

## The coordinator

On a host with six ranks and a 10 min interval, the agent used 1.9 to 2.4% of a core, and 0.7% without ranks. With the coordinator of 24 ranks it used 6.5%. The guess was the
cost of reports. In a profile, the coordinator's state machine had 3% of the samples and receiving the reports 5%. Most went to the runtime's wake-ups, which each output line
and file operation also causes. Merging reports in a tree would gain little, and was not built.

Instead, the coordinator of a job on 16 or more hosts goes to a host without ranks. It takes no slot. The price is one more host whose failure restarts the job, 1 in 43 at 256 ranks,
and round trips for rank 0's file names. That is why small jobs keep it beside rank 0.

## Saves in the modelled night

The model of 1,200 hosts had free saves, and a goodput of 0.991. It now slows every job on a host that sends or receives one, in proportion to the load. At the measured 3.5%, that costs 0.94% of
the night, and the mean falls to 0.984. A job's own saves explain about 0.3%. The rest is other jobs' copies: each of a job's 256 copies goes to another host, so nearly every job receives some
at any time. Keeping a job's copies on its own hosts would remove that, but they are mostly in one rack. Whether a ninth of the load really costs a ninth is not measured.

# restart-selects-disk-without-room-for-changes

Found in one of four runs of `scaled-night` with `SHAPE=wide RANK_MIB=128`. After one host failure, a former spare host could not write its rank's image. 29 cuts aborted, and the job restarted again.

Cause: a cut soon after another, or with few steps before it, measures few changes, and the expectation falls to a quarter of an image. A restart then takes a spare host that has two second copies
on a disk of 3.25 images, although another spare has fewer, because the room plays no part among hosts that fit. The real changes do not fit. The copies stay until the next commit, so no cut succeeds.

That run's logs were not kept, so this is the cause of a reproduction with the same symptoms, and only probably of the run.

| Experiment | Before | After |
|---|---|---|
| Six runs of `scaled-night` with 10 ranks of 64 MiB, in which the cuts measured 38% | No abort for a full disk | The same in one run |
| The simulation, 7 ranks on 10 hosts with 3.27 images, one crash, 150 seeds. Seeds with a rank beside two copies, if cuts measure 40, 25 and 10% | 0, 25, 88 | 0, 1, 52 |
| Real processes: 3 ranks that change 60%, two `gang checkpoint` in a row, a spare with two copies, an empty spare, one host failure | A rank beside two copies in 3 of 6 runs. One of those had 29 aborted cuts on that disk and a second restart | In 0 of 5 |

Fix: a restart first tries a placement in which each rank that changes hosts has room to rewrite its whole image. If there is none, it places as before, so no job waits longer.

Test: `TestRestartPrefersADiskWithRoomForARewrittenImage`. The script with real processes depends on a race with the repairs and takes up to 100 s, so it was not adopted.

Cost: a rank may download its image although a fuller disk has it. A restart that does not fit tries twice as many placements.

What remains: plans, repairs and moves trust the measured changes, and so does a restart that has no better host. The remaining seeds above were not traced.

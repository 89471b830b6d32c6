# One host got two replicas, and its disk filled

Found by an independent review (model-labelled). `checkpoints/crash-in-save-blocks-checkpoints` failed once under load, before its fault: on four hosts with
one rank each and disks of the documented size, no second checkpoint could be saved. Six further runs, three of them of b55ae3e, passed.

Cause: each rank's replica was the other host with the fewest copies, in the order of the ranks. With ranks on hosts 2, 0, 1 and 3, the first three take
hosts 0, 1 and 2, and the last cannot take its own. Host 0 then needs six images where its disk holds four. The order of the hosts depends on their noise,
so only a loaded machine showed it. The first guess, that the wait for record copies delayed a release, was wrong: the log showed two hosts streaming to one.

Fix: a second pass moves a new replica to an equally suitable host with at least two copies fewer. Rotating the job's own hosts would be even too, but would ignore
racks, free hosts and other jobs' copies.

Test: `TestEachHostGetsAsManyReplicasAsItHasRanks`.

Cost: a job's first plan selects each replica twice. Not measured. Later plans keep their replicas, also those of a job that started before this fix.

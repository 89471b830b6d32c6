# save-sends-surplus-bytes

Found through the traffic bound of `limits/full-disk-discards-all-copies`. With no fault, a writer sent 104 to 190 MiB for an image of 104 MiB.

Cause: A log of each batch showed that the pin demanded the beginning of the stream again. A store reports a job once it has a block of it, and the leader answers with the job's abandoned generations. The store took that first range for a new abort,
ended the leases of all streams, and swept what had arrived. The same happened to the cut after an abort on a tight disk, and to a migration's destination.

Fix: A stream's lease has its writer's generation, and a range ends only the leases below it.

A second cause showed in `scaled-night`: a cut that saved growth raised the expected changes, so that no disk seemed to fit the next cut. Copies then moved to other hosts as whole images, and back a cut later, which sent 1.4 times the bytes and once held the job.
Growth no longer counts as change, and a cut that does send a whole image starts earlier.

Test: `TestReleaseRangeKeepsTheStreamOfALaterGeneration`, `TestGrowthMovesNoCopyToAnotherHost`, `TestCutThatSendsAWholeImageStartsEarlier`, and that script with its original bound of 855 MiB. In three runs, each of the 18 images took 104 MiB.

Cost: A few bytes in each streamed batch.

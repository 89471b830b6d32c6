# late-memory-misses-first-interval

Found by an independent test of the limits (model-labelled). Ranks filled their memory just after the first cut. A crash 57 s later, at an interval of 60 s, returned the job to step 0.

Cause: Growth delayed only a first cut that had not begun. The second was then due after up to half an interval, although it was the longest of the job's life, and the first one's duration stayed in the estimates.

Fix: One rule in `coordinator/growth.go`: while the ranks have over twice the memory of their checkpoint, a cut is due 1.5 s after their last growth, and the history of cuts is empty. The comparison is with their memory at that cut, because images lack pages of zeros and would never catch up. The script's job now restarts with its 800 MiB, after no hold.

Test: test/regression/limits/late-memory-misses-first-interval, and the coordinator's `testdata/growth`. The script waits for the cut at an interval of 40 minutes, in place of the original race with a link.

Cost: One more cut for each doubling of a job's memory. A failure before that cut has committed still returns to the earlier checkpoint.

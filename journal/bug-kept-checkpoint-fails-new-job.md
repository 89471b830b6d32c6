# A kept checkpoint failed a new job

Found by a review of the code (model-labelled). A canceled job keeps two images of each rank for 7 days. The next job on its hosts started, and could commit no second checkpoint.

Cause: admission ignored disks.

Fix: a new job waits, with the reason, while the images of other jobs leave too little room. There is still no limit on one user's checkpoints.

Tests: `test/regression/limits/kept-checkpoint-fails-new-job`, `TestNewJobWaitsForKeptCheckpoints`.

Cost: a job that would use far less than its memory limit may wait needlessly. A lower `--memory-per-rank` starts it.

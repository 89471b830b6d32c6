# A leader that had led for 5 minutes canceled new arrays

Found by reading, while the timeout below was changed (model-labelled), and shown by its test. It was a regression of [the wait for a whole array](bug-dependency-on-array-misses-later-tasks.md), and is in no release.

Cause: the timeout for the next task began at each change of the number of submitted tasks. That is 0 while the first uploads its input, so the timeout counted from the start of the term. No test had a term that long.

Fix: it begins when the leader first sees the array. For an array that a job submits it counts that job's running time, so the tasks of a killed `sbatch` no longer wait until the job ends.

Tests: `TestArraySubmissionTimeoutBeginsWithItsFirstTask`, `TestIncompleteArrayOfAJobWaitsOnlyForThatJobsRunningTime`.

Cost: none.

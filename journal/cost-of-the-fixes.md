# Three suspected regressions of speed

Single runs on an overloaded machine had suggested that the fixes after 2566f39d slowed three operations. These runs have two hosts on tmpfs and four CPUs of a machine with a load of 15 to 90.

## Files

One batch job creates files of 100 bytes in directories of 1,000, and a second removes every other one. Times are in seconds, until the host has the result, with the agents' CPU time in parentheses.

| | 2566f39d | Shortly after 45626f16 |
|---|---|---|
| Create 20,000, three alternating runs | 22.1, 21.1, 19.8 (32, 30, 29) | 18.9, 19.5, 19.4 (28, 28, 28) |
| Remove 10,000 | 5.2, 5.2, 5.4 (6.5, 6.7, 6.8) | 5.8, 5.5, 5.4 (7.3, 6.9, 6.8) |
| Create 100,000, one run side by side on two CPUs each, at 75e7b243 | 85 (97) | 91 (104) |
| Remove 50,000 | 24 (23) | 22 (23) |

Neither regression repeats, so nothing was changed. A file still costs 1 ms.

## Canceling 2,000 jobs

`scancel` of a held array of 1,000 tasks, and of a second with `aftercorr` on it. This regression was real, and small. The new search for the ends of arrays took 8% of the manager's time.

The operation was slow in both versions for another reason. A cancellation is confirmed once a host has the job's record. A host fetched those records one at a time, each fetch waited for the leader's pass over all jobs,
and released one cancellation, which caused the next pass: 1,521 passes for 2,000 jobs.

| Version | Seconds | The manager's CPU, s |
|---|---|---|
| 2566f39d | 11.9, 11.5, 11.5 | 14.4, 12.4, 12.2 |
| Before the changes | 13.3, 15.6, 13.9 | 15.1, 19.0, 16.5 |
| 128 cancellations in progress instead of 16, alone | 13.9, 12.7 | 19.9, 18.0 |
| A host fetches 32 records at once, alone (5403f8e1) | 12.9, 12.9 | 9.5, 8.4 |
| **Both** (45626f16), alternating with the first row | 1.9, 2.0, 2.0 | 2.7, 2.9, 3.0 |

The first guess was that 16 calls made the leader's batches too small. With concurrent fetches, each cancellation still waits about 100 ms for the host's report, so both changes are needed.
`TestRecordCopiesOfSeveralJobsAreFetchedAtOnce` covers the fetches. The cost is that `scancel` keeps its order, the newest job first, only between jobs that are 128 apart instead of 16.

128 submissions in progress halved the time of `sbatch --array` too. That was not kept, because its effect on the upload of large inputs was not tested.

# Limits and usage

## Problem

An ordinary user took every reserved CPU with `--priority 1000000`, and an administrator's job with priority 100 stayed queued. One user's 10,000
queued jobs also made the cluster refuse everyone else's. Nothing recorded who had used what.

## The default

It must stop one user from starving the others, and must not hinder a single user. The third release lets every user give any priority.

| Option | Verdict |
|---|---|
| No limits until an administrator sets some | The first night is unprotected |
| A share of the CPUs for each user | Idles a cluster with one user. Enforcing it only under contention needs preemption between equals |
| Refuse a priority above the limit | Released commands fail, and a lowered limit misses the stored jobs. Each way to set a priority needs a check |
| Store the clamped priority | A single user loses the order of their own jobs |
| Fair share by past usage | A half-life to tune, and an order that is hard to explain |
| **Cap the priority only between owners, at 0, and let the owner with the fewest CPUs go first** | Chosen. A single user's order and preemptions are as before |

Only the last was built. The cap is computed in each pass, so it needs no code in `run`, `sbatch`, `resume` or `update`. The batch queue already had
the order by load; both queues now share it. These consequences needed a rule of their own:

- **Order by load starves a wide job.** Ada runs one rank and waits for all other slots. Whenever Bob's job ends, his load is 0 and his next job goes first.
  A job for which slots are already kept therefore stays first at its priority.
- **The excess must not select victims between owners**, or a huge value would still make another user's job give way first. Ignoring it would lose a single user's
  order when an administrator preempts. It counts from the owner's highest, so it can only expose that owner's own jobs.
- **Small jobs starve a large one under a limit**, so later jobs wait behind the first that waits for it. The user's limit is tested before the group's, or
  one member at their own limit would block the group.

What remains: the slots that a user frees by preempting their own job can go to another user's older job. Within a group's limit, members with no running job can
keep overtaking a wide job of a member who has one. A job at its owner's limit preempts nothing.

## Where the counts are checked

A gate before the queue, as for arrays, was the first plan. It would charge jobs that then find no host, and would order a group's members by submission.
The check is therefore in the scheduler's pass. Recovering jobs stay charged and skip it.

A wait reason names the limit and not what is in use. Otherwise each start would change the reason of up to 10,000 jobs, and notify their watchers.

The simulation's first broken build left recovering jobs uncharged, and 100 schedules did not catch it. The likely cause is that a recovery that can fit
holds up the queue anyway. `TestRecoveringJobKeepsItsPartOfTheLimit` covers one that cannot.

## Cost

`BenchmarkFullQueue`, one pass over 10,000 queued jobs, in milliseconds, alternating on a machine with a load of about 100:

| Jobs, owners | Before | With limits and the fair order | Also with one search for excluded hosts for each pass, and preallocated queues |
|---|---|---|---|
| MPI, 1 | 33, 29, 28 | 38, 30, 31 | 35, 29, 38 |
| MPI, 100 | 32, 31, 26 | 41, 30, 41 | 37, 28, 41 |
| Batch, 1 | 37, 30, 31 | 42, 34, 48 | 38, 31, 40 |
| Batch, 100 | 92, 77, 74 | 39, 37, 51 | 39, 33, 37 |

The later columns also have constraints, which came at the same time. The order takes 3 ms of a pass. The batch queue used to scan all owners for each job, and now keeps
them sorted. The last column's gain is within the noise; the profile gave the search 3 ms at 100 hosts, and it grows with their number. A third of a pass is the search for
images to repair or verify. An earlier series, at a load of over 500, ranged from 41 to 292 ms and showed nothing.

## Usage

| Option | Verdict |
|---|---|
| Sum the events | The log is trimmed |
| Add to the owner's total when a job ends | A job that runs for weeks is missing, and one that is resumed ends twice |
| Add to it at each save of a job | A second write for each save. After a restore, the records that hosts return would not match the totals |
| **Each job's record has its daily totals, and its removal moves them to the owner's record in the same transaction** | Chosen |

An owner's record covers 32 days, so the removal of a job that ran for a year stays within etcd's 128 operations.

The first version measured with the leader's uptime. That clock omits stalls above 250 ms, in which jobs run on. It now uses the monotonic clock
within a term, and the wall clock, with a bound, between terms. The simulation compares the totals with the stored states to a microsecond.

The CPU time is what a job held. What it consumed would need a report from each agent, and a rank that polls in MPI consumes all of it anyway.

# The start rate of batch jobs

## The first attempt

The goal was 200 starts a second. The first guess was that `gang submit` limits the rate, since it waited for each job's commit. Submitting 32 at a time made it worse: 400 jobs took 69 s on four busy CPUs, or 5.8 a second instead of 12.5.
With 64 jobs on a host, three costs were quadratic:

| Cost | Share of the CPU time | Fix |
|---|---|---|
| Each job's report listed the usage of all batch groups | 29% | A batch job's reports have no host signals |
| Each directive reapplied the retention of all stored jobs | 11.5%, with serial submission | An equal entry waits for the next refresh |
| Each memory update rewrote all limits | 7.6% | Small changes are not written. The reads remain, at 6% |

The profile is flat after that. A job starts three processes of the `gang` executable (the sandbox's launcher and init, and the writer of its output), whose package initialization takes 6%; the client's search for roots takes 3%, and the leader's directives 3.5%.

On those four CPUs, three alternating runs of 200 jobs gave 9.3 to 21.1 a second for the third release, 7.3 to 10.3 with serial submission, and 10.5 to 12.8 with parallel submission.
The second guess was thus that CPU time is the limit, and that a large machine would be much faster. On 32 idle cores the rate is 26.5, against the third release's 28.7, with an average of only 7 cores in use.
Submission ends after a quarter of the time, so a serial step after it limits the rate.

Parallel submission was removed again, because it [exhausted the agents' memory](bug-batch-burst-exhausts-agent-memory.md). It returned once that was bounded.

## Where the time goes

All figures below are from `bench/speed batch --jobs 400` with 4 hosts, on 32 CPUs with a load of 70 to 1,000 from other work. Each is one run, so rates vary by about 20%, and CPU times by 10%.

- With serial submission the client is the limit: 42 ms for each job, and the last job ends 0.3 s after its submission.
- With parallel submission, goroutine samples showed 70% of the started jobs waiting for one of the 8 permits of `sandbox.Start`.
- Kernel stacks showed the holders of those permits: 18 runnable, 17 waiting for the machine's mount lock, and 6 for its network lock. A sandbox of root made 102 mounts.

The locks looked like the serial step, but the runnable processes were the clue. **An agent is confined to its commodity CPUs, a quarter of the host's, and so are its children until they join a job's cgroup.**
They do nearly all the work of a short job. The "7 cores in use" of the first attempt were the 8 commodity CPUs of its 8 hosts, saturated. A holder of a lock that waits for a CPU also lengthens every other wait.

## Changes

| Change | Jobs a second | CPU ms for each job |
|---|---|---|
| Before | 22-23 | 144-149 in all |
| Parallel submission | 38-48 | 172-185 in all, since hosts now have 64 jobs |
| A host with many jobs gets a directive at most every 25 to 100 ms. Each lists all its jobs | 41 | Agents 79 to 68, manager 33 to 20 |
| Among more than 4 jobs, a start sets only its own memory limit | 42 | Agents 68 to 61 |
| The client searches the home directory for Python environments once for a file or an array | 44 | Clients 20 to 10 |
| A new record copy no longer makes the agent measure its whole store | 50-55 | Agents 60 to 53 |
| Jobs are created in the file's order, and only uploaded in parallel | 46 against 50 | The same. The submission takes 2.5 s instead of 2.2 |
| The agent uses all CPUs while the host has batch jobs and no rank | 46 and 65, against 44 | The same |
| With 3f282f42, which takes the mount lock less often | 76-89, against 48 | 116-118 in all |

The order of creation costs one etcd commit for each job in turn. It was kept, because the numbers and the listing of an ensemble's members would otherwise be shuffled.

## The limit, and what stands in the way

At 117 ms for each job, 32 idle CPUs allow 270 jobs a second. The serial creation allows 180 to 190 on this busy machine, and only 70 to 95 with 1,000 jobs, because each waits for a pass of the leader over all jobs.
That is not the limit yet: without the order, 1,000 jobs ran at 40 and 46 a second, against 47 and 55 with it. Two thirds of the started jobs still wait for a sandbox's permit. The agents' profile is flat: 39% system calls, mostly for files and cgroups, and no part above 10%.

| Remaining cost | For each job | A way out |
|---|---|---|
| Three starts of the `gang` executable | 7.5 ms each for the launcher and the init, 15 ms for the writer | Small executables for them, which ends the single binary |
| About 100 mounts and a network namespace, under locks of the whole machine | Not measured alone | A pool of prepared sandboxes. Separate machines do not share these locks |
| The store's collector measures every lineage at each wake-up | 2 to 3 ms at 400 stored jobs, and growing | Count the bytes as they are written |
| Outputs for one directory are written in turn, each by a new process | 50 ms of waiting | One writer for several outputs |

Three runs did not end within 45 to 50 s. In the one that was examined, another cluster on the machine was launching a wide job at a load of 850, and all 256 placed jobs were starting.

The time of the agent's children before they join a cgroup counts as the host's noise, now also on its reserved CPUs.

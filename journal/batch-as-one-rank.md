# Batch jobs as one-rank jobs

Batch jobs had a runtime of their own, which could start, throttle and kill a command, but not move it. In `bench/night`'s `dense` shape they got 0.00 to 0.09 of their demand, against 0.25 beside plain
MPI: a job was placed beside ranks, confined to the commodity CPUs, and then throttled until it ended. The second runtime also had its own bugs: messages could precede their files, and `..` was wrong after a rename into another root.

## Options

| Option | Result |
|---|---|
| Better placement alone | Needed in any case, and done first. It does nothing for a job that ranks join later, or on a draining host |
| Kill and requeue a harmful job | Loses its work, and repeats its side effects |
| Teach the batch runtime to checkpoint | A second copy of the coordinator and the worker |
| One rank in the commodity zone | Chosen. Moves, drains, publication and the outbound gateway apply as they are, and `host/batch` is gone |

## Decisions

- **Placement** prefers a host without ranks, where a job gets all CPUs until a rank arrives. See [zones](../docs/zones.md).
- **The trigger of a move is a lasting throttle.** A new request from the MPI job's coordinator would have had to survive failovers and to be merged between jobs. A coordinator renews only a throttle that helps, and the
  hosts' reports already list the throttled jobs, so 2 s of throttling is the same evidence.
- **No periodic checkpoints.** Most batch jobs are short, and a cut freezes them. One is taken on demand: for a move, a publication or a command. Without `--requeue` no restart would read the rank's image, so a publication saves only the directory.
- **State that cannot be saved fails the cut, not the job.** The job runs on and is only throttled. Two features trade mobility for the old behavior in this way:
  - A connection of the job to itself stays in the kernel. A JVM connects IPv4 sockets to dual-stack listeners.
  - The agent records each `stat` of a static program, to keep inode numbers across a move, for 300 to 800 µs on a busy machine. A batch job stops that after 4,096 calls.
- **Standard input is a file**, as before, since programs seek in it.
- **A replaced root restarts the job** (`root_replaced`). The old runtime left it with a read-only file.

Running the same commands under the previous release and comparing the output found what the tests had missed: MPI's PMIx variables had leaked into the environment of batch jobs.

## The start rate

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
Submission ends after a quarter of the time, so a serial step after it limits the rate. Which one has not been measured.

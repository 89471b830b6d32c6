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

# An unexplained crash after a migration

**Open.** It happened once and has not been reproduced.

## What was seen

`TestNetPIPESurvives` on commit `e6c80af`, with MPICH 4.0.2, on two CPUs of a machine whose load average was above 200. Both ranks had
been restored on one host after a crash, and checkpointed once. Rank 0 then migrated away, and within 1.1 s rank 1, which had stayed,
was killed by SIGSEGV. The job failed with that message, so nothing wrong was reported as a success. The checkpoint's size suggests
that NetPIPE was at its last message size, 3 MiB, so the ranks may have been in `MPI_Finalize`.

UCX's backtrace was lost with the job's log. The test now prints a failed job's standard error.

## What was tried

All on later commits.

| Attempt | Result |
|---|---|
| The same test, 7 times | Passed |
| NetPIPE under loops of migrations, checkpoints and restarts, with up to 800 migrations requested, partly beside CPU hogs | No crash |
| 317 short runs, 119 of them with migrations up to their end | No crash |
| Reading descriptor replacement, system call injection, the trampoline, stream capture and the last migration round | No cause found |

## Candidates

- The guest library drives UCX during `MPI_Finalize` to avoid MPICH 4.0's deadlock. UCX may not expect progress at that point.
- A stale page on the destination, which would make rank 0 send a malformed frame.
- A fault of UCX 1.13 itself. It logged a connection error in another short job of the same test run.

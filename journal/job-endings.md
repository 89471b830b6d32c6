# What a job leaves behind

## Problem

Jobs ended with exit code 0 although something was lost. A wrapper's background writer was killed after 10 s (10 of 13 records). A batch job's
files were deleted. A script that called `mpirun` ran one copy of the model for each rank. Separately, `gang batch yes` filled a host's disk
and kept another user's MPI job from finishing.

## Background processes

`mpirun` returns when the rank's standard streams close, so the init now does too. The difficulty is that a checkpoint needs the main
process, and `./model &` without `wait` may run for hours.

| Option | Verdict |
|---|---|
| Only wait longer | No cut and no hold while the main process is gone, which breaks P2 |
| Checkpoint a VM without a main process | The restorer, the pre-copy and the timing samples all start from it |
| The init starts a replacement with the same PID | The PID stays in use as the session ID of the survivors |
| A supervisor above every program | Changes the PIDs and signals of all jobs for the sake of a few |
| The guest library executes a placeholder instead of exiting (chosen) | Only jobs with survivors notice. `execve` drops threads and memory |

The placeholder would make `while kill -0 $$` and `tail --pid` wait forever, so the library's `kill` and `getppid` report it as gone. A static
program has no library, so there the wait ends after 10 s and the job fails with the cause.

Processes that closed the streams outlive `mpirun`, but cannot outlive a VM. Waiting for them would hang every script that starts a monitor,
so they get a bounded time and a warning. Files in `/tmp` also get a warning: copying them into the output would add files that
`mpirun` does not leave there, and across hosts `/tmp` is not shared under `mpirun` either.

## Launchers in scripts

Turning `mpirun -np N ./model` into `./model` looks like what the user means, but the rest of such a script (copying inputs, post-processing)
would still run once for each rank, concurrently, in one directory. So the job fails at once, even if the script ignores the exit code.

## Batch jobs

| Option | Verdict |
|---|---|
| A one-rank MPI job without cuts | Every rule of the coordinator, the hold and the ledger needs an exception |
| A real directory, compared with the input at the end | Native I/O under the zone's limits, but a second implementation of change tracking, and disk use can only be polled |
| The job directory's server and mount inside the batch runner, and one commit at the end (chosen) | The same images, repair, write-back and retention |

The price is that the agent does a batch job's file I/O, outside the commodity zone's I/O limits, and that `fsync` there does nothing. A batch job
is therefore a weaker source of disk noise than before. A job that changes no file commits its input again, so that detached
jobs that nobody fetches still expire.

## Disk space

A fixed quota for each job is too small for real output on a large disk, or too large on a nearly full one. The rule in docs/zones.md uses the
free space instead, and charges a writer for the copy that its save will make. Batch jobs save one at a time, so one such margin serves them all.

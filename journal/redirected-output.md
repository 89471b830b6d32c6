# When the job's output goes to a file

## Numbers of a run that was rolled back

A replayed line that differed only in its numbers stayed in its old version, unless it was among the last five. Reprinting every such line had been
[tried before](client-write-back-and-streams.md#replays), and repeats the rows of every table with timings.

No rule is exact for a pipe that gets lines at once: what was read cannot be taken back, and the replay is not known yet. So there are two exact cases.
A regular file is rewritten from the saved log when the job ends, if anything differed and its size shows that nobody else has written to it. With `--saved-output`, a pipe gets
lines [after their commit](#the-default-for-a-pipe).

## Long lines

A line above 64 KiB is logged in parts. The client now collects them in a temporary file. Doing so on the coordinator's host would have changed the saved
format, and would not help logs that exist. Letting the long line own the output would need no buffer in the common case, but would delay the error messages of all other ranks behind a progress bar.

## A log in the run directory

With `gang run ./forecast.sh >stdout.log`, the script's `grep` of `stdout.log` saw the empty file that was uploaded.

| Option | Verdict |
|---|---|
| Give ranks the file as their standard output | `gang logs` and the user's own `tail -f` get nothing until the end |
| A `tee` in each VM | Changes every job's process tree |
| Fail when a rank opens the file | The right result is possible |
| The directory server appends each log record (chosen) | Both are on the coordinator's host and in the same cut, so they roll back together |

The append does not raise the file's version, so write-back skips the file, whose real copy the client has written. That is safe only because no client gets a
lease on it, and so none caches its blocks. The log remembers the inode, so a renamed file keeps growing, as under `mpirun`.

Such a log is stored twice. With 200 MiB of output to such a file, `gang run` took 4.5, 4.8 and 3.4 s, and b55ae3e 4.4, 4.2 and 3.6 s, alternately on four shared CPUs.
To a file outside the input it took 4.1, 4.4 and 3.1 s, against 3.7, 4.6 and 3.2 s. The difference is within the noise.

## The default for a pipe

A pipe kept a rolled-back number by default, with a message on standard error. The exact mode was an option, because `| tee` would have shown nothing for 10 minutes, and it reread the whole saved log after each commit.

| Option | Verdict |
|---|---|
| Print the replay again | The last value is right, but rows with timings are repeated, and a sum over the lines is wrong |
| Print a revised line again if it is the last of its form | Passes the reproducer, and leaves a series of numbers wrong |
| Exit with an error if a pipe has got an outdated line | Names the problem. But most models print timings, so with `pipefail` every recovered run would fail |
| Give a pipe only saved lines, and let pending lines request an early cut within 1% of the running time | Exact. It was the default in 85a48a5, and is now what `--saved-output` does |

The client follows the live log as before, keeps the lines of a pipe in a temporary file, and prints them when the host announces the committed size of the log. Reading only saved logs would
have lost the last lines of a job that fails and keeps an older checkpoint, which are its error messages. The wait shares the budget of publication's early cuts.

A wrong guess: the log's accepted snapshot looked like the commit. It only says that an image was written, and the cut can still be aborted.

The price is latency. A small job's line waits for 1 to 3 s. For a job whose save takes a minute, the budget allows no early cut at all, and `| tee` shows its lines once an interval.

**As the default it lost within half an hour of use.** Two drivers that read steps from `gang run` through a pipe, that of the wide-job check and `night`, waited until their timeouts, because
their jobs are too large for frequent cuts. Any program that waits for a line would do the same, although it works under `mpirun` and with b55ae3e. That happens in every run, whereas a stale number needs
a restart and a replay that differs. Holding lines only while a cut is cheap would help jobs that pause for under 30 ms, and no real one.

So no default is right for every program: a line that is delivered before its commit can be rolled back, and one that is not can be waited for. The default delivers it, and reports each correction by name.

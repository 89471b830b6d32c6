# killed-task-fails-job

Known from the documented limits, and **open**. `SIGKILL` from outside restarts a job if it hits a rank, but fails the step if it hits a task, as under Slurm. The job keeps its checkpoint from before the failure for `gang resume`.

Cause: a script may kill its own tasks, and Linux does not say who sent `SIGKILL`. A kill by the host's OOM killer is recognized by its cgroup counter, and restarts the job.

Three designs were examined, and none was built.

| Option | Objection |
|---|---|
| Restart once for any such kill, as for a rank | A script that kills its tasks, or sets `ulimit -t`, would lose up to an interval each time. The latter would never reach its limit, which restarts at zero |
| Notify the agent of each `kill` with `SIGKILL` | The init shares the filter and kills with that call, so a paused agent would block it. The call could also fail with `EINTR` |
| Record kills in the guest library | It misses static programs and `pidfd_send_signal`, for which the first objection remains |

Test: `test/regression/leads/killed-task-fails-job`, an expected failure.

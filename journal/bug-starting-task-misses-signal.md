# starting-task-misses-signal

Known from reading, and **open**. A task misses a job's signal that arrives after its launcher has sent the request to start it, and before its process exists.

Cause: each agent signals the processes that exist, and a launcher that gets the notice forwards nothing.

Two designs were examined, and neither was built.

| Option | Objection |
|---|---|
| The launcher forwards each notice to tasks whose start is unconfirmed | A task that has started gets the signal twice. An exact answer needs a count of the job's signals in launchers and servers, which the processes in existing checkpoints lack |
| The server passes on what it gets between the connection and the start | It does not get signals for steps alone. A new task has no handler yet, so a warning such as `SIGUSR1` would kill it and fail the step |

A task that misses `SIGTERM` is killed at the end of the grace period.

There is no test. A script that delayed the server with `SIGSTOP` timed out in its wait for that process to stop, for a reason that was not found.

# Who may preempt

## Problem

Once a higher `--priority` suspended running jobs, any user could suspend any other. On a local cluster of two hosts, a job with
`--priority 50` from ordinary credentials suspended the administrator's job within a second. The first release documents `--priority` for
the order of the queue, with any value and for any user, and that must keep working.

## Options

Only the last was built, so there are no figures.

| Option | Why not |
|---|---|
| Refuse or clamp values above a per-user maximum | Released commands would fail, or lose their order |
| A separate class of urgent jobs, ahead of all priorities | An administrator's priority 1 would overtake a user's 5. Without that, a victim with a higher priority takes its slots back from the urgent job |
| Only administrators preempt | The forecaster on duty would need credentials that also issue certificates |
| **Keep one order, and limit the victims** | Chosen |

A job preempts its owner's jobs. It preempts others' if an administrator set its priority, or if the managers list its owner in
`--preempting-users`. The scheduler's cache of requests that did not fit includes that right in its key, or a job without it would hide
the victims from an equal job behind it.

## What remained

A user could still choose a value so high that the job went first and was never a victim. [limits-and-usage.md](limits-and-usage.md) ended that.

# State that cannot be saved for a while

## Problem

A cut that met a seccomp filter failed the job at once, and one that met inotify, a pidfd or a tracer inside the job did after 12 attempts in 11 s. The first cut comes 2 s after the launch, when a
script runs its tools, and the cut after growth at any time. The job had up to ten minutes left in which the tool would have ended.

## Options

| Option | Verdict |
|---|---|
| More attempts for each kind of state | Any count is too low for some tool, and the kinds that seemed permanent end with their process too |
| Run on beyond the hold | It breaks the bound on lost work |
| Let only the offending process run in the hold | Below a wrapper script that process is the model |
| **Retry until the hold** | Chosen, but not enough: a costly cut begins moments before the hold, so a tool of 30 s could still fail a job of ten hours |
| Always cut half an interval early | Twice the saves for every job |
| **At the hold, replay once with cuts a tenth of the interval apart** | Chosen. Only the affected job pays, with at most one interval |

The first version replayed only if the first failed cut was in the latter half of the interval. The leader plans cheap cuts a quarter of the interval apart, so small jobs never replayed and had less time than
large ones. Now every job with a checkpoint replays once. The count of attempts in each rank is gone: the rank only names the state, and the coordinator decides.

## Cost

A program that always has such state fails after one interval, and no longer after 13 s. If the state appears later, it takes two and a restart. `gang status` and the events name it from the first cut on.
The wait between attempts doubles up to a twentieth of the interval, so there are about 30 short pauses in a default interval. A stop from outside that lasts until about 25 s into the hold still restarts the job.

A static program's blocked child of `vfork` follows the same rule. `leads/static-blocked-vfork-fails-job` blocks it until two checkpoints are saved, so it still fails.

# The checkpoint before a failed task, and a job's last messages

Three bugs, known from reading the code. Each now has a cluster test (`test/steps`, `test/outbound`).

## A cut between a task's crash and the script's exit

It replaced the last checkpoint from which the model could run. Whether a script tolerates a failure cannot be known before it ends, so the job keeps a second checkpoint.

| Option | Result |
|---|---|
| Refuse cuts after a failure | Holds a script that tolerates it, and breaks the bound on lost work |
| Drop the kept checkpoint once a later step runs | Loses it to `srun collect-cores` |
| Keep the one before the first failure | A tolerated probe in hour 1 makes a crash in hour 9 repeat 8 hours |
| Keep the one before the latest failure | Loses it to a clean-up step that fails too |
| **The latest, unless the kept one is at most two intervals old** | Repeats at most two intervals more than necessary |

A script that tolerates a failure and later fails by itself resumes from before that failure. That repeats work and gives the right result; `--newest` avoids it.

The failure must be visible at every instant after the crash. The server counts it before it reaps the task, and until then the agent finds the zombie. Below a wrapper script, the agent finds that
the process named in the timing page is dead. Only a program without MPI below a wrapper is unseen until that wrapper exits.

## Messages of a job that is stopping

They waited for a cut that never came. A full cut fails once a rank has died of `SIGTERM`, and sending the message after the job's end gives its sender no reply. So the stop is interrupted for a cut of
the job directory alone. It still freezes the ranks: without that, a file could be closed between the snapshots of two hosts. Nothing may restart from before a publication, so the commit carries
the job's result. The last message of a failed rank had the same bug, and now gets the same grace period.

## Messages of an attached job

Letting hosts publish, as for a detached job, would have hung every message where the hosts do not share the directory, and changed who writes the output of each attached job on a cluster with
`outbound_networks`. The client has the directory and the right permissions, so it publishes, with the hosts' export and sequence numbers.

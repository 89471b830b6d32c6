# Slurm's commands

## Problem

Workflow tools call `sbatch`, `squeue` and `sacct`, and parse their text. submitit rejected the ID `j1dd941d5c5`, and dask-jobqueue read it as `1`.
Options, formats and defaults were checked against the manual pages and the client sources of Slurm.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Decimal IDs | Replace the random IDs; derive a number from them; count | A counter beside the ID. Stores are keyed by the ID, which must not repeat after a restore. A derived number would not rise. The counter has its own key, because the highest job may be removed, and a restore skips a million |
| A name that is a number | Either wins | The caller's own name, because released scripts may use such names. Slurm's commands resolve numbers themselves |
| Where the script is | Its path; an argument; the uploaded standard input | Standard input. Tools delete the file at once, every user can list arguments, and an argument is limited to 128 KiB |
| What starts it | `sh`, `bash -p` | `bash -p`. dash drops exported functions, and with them `module` |
| `afterok` | `--after`; order only | Order only, and only once the files are written. An overlay would copy what the successor reads from the shared file system anyway |
| Arrays | One record; one job for each task | One job for each task, so that no scheduling or recovery code changes. The limit is 1,000, that of a job's dependencies |
| Listing | `ListJobs`; a summary | A flat summary, filtered by number at the leader. `ListJobs` copies every spec by reflection |

Slurm rounds a time limit up to a minute, and so does `sbatch`. submitit's smallest job has a limit of 60 s and a signal 90 s before it, which the leader refuses. Slurm would send it at its
next check, within 30 s, so `sbatch` asks for that.

## `sbatch` inside a job

A job that resubmits itself needs the managers, but it must not have its owner's credentials, and a replay must not submit twice.

| Option | Why not |
|---|---|
| A short-lived certificate in the VM | It would be in every checkpoint, and would let the job's code ask for any mount, such as `~/.ssh` |
| The agent runs `sbatch` as the owner | The same escalation through the spec, and `--export=NONE` would run a login shell of the job's choice outside the sandbox |
| **The leader derives the new job from the parent** | Chosen. Roots, mounts and hidden paths are copied, so there is nothing to check but that the logs are writable. The input is the parent's list of live roots and the new script |

A request ID from the script's arguments would merge two equal submissions that are both intended. So `sbatch` draws a random one, and waits for a commit that contains it before it sends anything.
Every replay then continues the same process with the same ID. That costs one checkpoint for each call of `sbatch`, which the new job needs anyway to see the parent's files.

## Requeuing

`scontrol requeue` was refused at first: its callers expect the script to start over, and a job keeps no input after its first commit. submitit needs it at every time limit.

| Option | Why not |
|---|---|
| Restart from the checkpoint | The script would continue after its own `scontrol requeue`, and exit |
| Give the same job a new input | A later output of a job undoes its earlier one, so the files that the next run should read would be rolled back |
| A loop in the launcher | The job would keep its slots, and an ended job could not be requeued |
| **A new job that takes the number** | Chosen. Its input is derived as for `sbatch` inside a job, with the script that the previous run's directory image still has. No coordinator or storage code changes |

The leader exchanges the numbers, redirects the dependents and cancels the previous run only once the new input is saved, so a client that dies leaves the job running. That is a step of `reconcile`,
which marks the previous run last, so a new leader repeats it after any prefix of its changes.

`--no-requeue` only refuses `scontrol requeue`, since a restart from a checkpoint is no requeue. In 42cc44c8 it also failed the job with its host, because users may pass it so that no side effect is repeated.
That was taken back: Nextflow always passes it, so its unchanged scripts would have lost all their work to a host failure, against the second promise.

## The directory of a log

submitit creates `jobs/NUMBER` after `sbatch` has returned, and moves the task's input into it. The launcher created the same directory for the log. A directory of the job's own has no live base,
so when the launcher was first, the task never saw its input: 2 of 20 runs on a busy machine. Creating it in `sbatch`, right after the submission, left 1 of 50, because the reply can be slower than the
job's start. So the launcher also waits for it, for 30 s. With a delay of 3 s in `sbatch`, the check passes.

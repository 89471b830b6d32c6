# Chains, preemption and output without a client

## Problem

A night needed a logged-in client: to start each step after the previous one, and to write the results. Priority only ordered the
queue. Nothing here is on the critical path, so the options were compared by their failure cases and not by measurements.

## How a job gets its predecessor's output

| Option | Verdict |
|---|---|
| Write it to the output directory and upload again | Needs a shared file system, and picks up whatever else is there by then |
| Restore from several images at the start | Every reader of a checkpoint, and retention, would have to know about other jobs' images |
| Lay the outputs of all ancestors over the input | A chain of daily runs would need jobs that have expired |
| **One host writes a new input image** | Chosen. It costs one copy of the data, after which the job is an ordinary one |

The new manifest marks inherited entries, so the next job gets them without the ancestors, and write-back treats them as input: a job
replaces its predecessor's version in the output directory without a backup. In a diamond, one branch may carry an outdated inherited
file. So inherited files go first, the newest wins among them, and the jobs' own changes follow.

Members of an ensemble write the same names, so a job after the whole ensemble sees each in its own directory.

A dependent of a failed job could stay queued, as in Slurm, but `gang wait` would then never return. It is canceled with its own cause, from
which the leader also derives that it must be queued again.

## Which directory is the submitter's

| Option | Verdict |
|---|---|
| The path | Every host has its own `/home/ada` or `/scratch` |
| Device and inode number | Device numbers differ between NFS clients, and hosts that were cloned from one image have equal inode numbers |
| A file for each job | It needs removal after every kind of end, and other jobs upload it |
| **One lasting token, with the inode number** | Chosen. An extended attribute is invisible, and the inode number rejects a copy |

The writer is a child process and not a thread with `setfsuid`, because the write-back syncs files on several goroutines, and a hung
file server must not hold a thread of the agent. An attached `gang run` still writes its own output: it would gain nothing, and would mark
every directory in which it runs.

## Victims

The smallest set of victims is a covering problem. The scheduler takes the lowest priorities that suffice, releases all of those jobs on a
copy of the cluster, spares each that it can, smallest first, and then tries a smaller job for the smallest victim. No victim can be spared,
but with uneven shapes a smaller set may exist.

## Memory limits of programs

The ledger has one demand for each job. Ranks of a smaller program therefore get their own limit, but reserve the largest. This keeps P4 in
every placement and migration, at the price of unused reservations.

# Claims: one winner in a shared directory

**Problem.** A job changes a live base privately until a publication. So every task of an array won the same `mkdir` or rename, and started its update under a lock from the same version.

**Invariant.** From an atomic operation until the base has its result, the job has the only claim for that path. Whoever gets a claim then examines the base again, bypassing the cache of NFS.
So a job finds either the claim or the result.

## Where claims live

| Option | Verdict |
|---|---|
| Perform the operation in the base at once | Rejected: a restart would have to undo it, and a directory that is a marker would precede its data |
| A hidden link for each claim | Rejected: it needs a directory that the base may lack, and outlives a job that ends without output |
| Byte-range locks that the server holds on a common file | Rejected: the server ends before the job's output is written, which is the usual case for a short task |
| The leader's memory, with servers that register again | Rejected: a new leader cannot tell when all have, and a suspended job has no server |
| The leader's memory and the job's record | Chosen |

A claim has the sequence of its operation, and ends when `Publication.sequence` reaches that or the job's output is written. The leader has both facts, so no release can be lost.
The record keeps 64 claims, which also bounds the saves of a job that unpacks an archive. A name's claim outlasts a restart, since losers may be using the directory. A lock's must be renewed.

## mkdir and rename

No cut can interrupt these calls, so two jobs that waited for each other's publications would never publish. The loser gets its error at once, and its examinations of the base then include the winner's result.
A placeholder becomes the job's own directory at its first change, because the loser's output may be written first.

**A test before mkdir.** `test -d out || mkdir out` races for microseconds on a shared file system, and here for seconds. `EEXIST` would fail nearly every array that uses it.

| Option | Verdict |
|---|---|
| Ask the leader at each lookup of a missing name | Rejected: a directory that is a marker would precede its data, and each miss of an import would be a call |
| Succeed silently, as before | Rejected: `test -d claim && continue; mkdir claim` would have several winners |
| Succeed, and report a conflict unless the job puts something in the directory | Chosen. A directory for results gets files, and those have their own conflicts |

The mount tells the two apart by [the path of the call that has missed the name](bug-marker-test-disables-mkdir-claim.md). A name that has been a directory never counts as tested.

`reports/tested-makedirs-fails-array` stays an expected failure, because no answer suits all three programs that make its calls. If the winner's directory is a marker, the test must miss it until the earlier files are published.
After a miss, `makedirs` without `exist_ok` needs success, and a claim of work needs `EEXIST`. Only a test that waits for the publication would serve all. No cut can interrupt a lookup, so two such jobs would wait for each other.

## Locks

A wait for a lock can be interrupted, so the loser waits. A holder with a waiter gets its cut at once, and cannot take the lock again first.

A claim alone did not suffice for a lock on the data file. The descriptor was opened before the wait, and the publication replaces the inode. So the first lock moves the job's inode to the new file.

SQLite reads under a shared lock before it locks for writing. A claim for every transaction would make readers take turns. So a transaction only asks whether another job has the claim, and waits if so.
If it has read an older version after all, the lock for writing fails once, and SQLite begins again. WAL mode coordinates through shared memory, which SQLite itself supports only on one host.

Appends of several jobs were already merged, so at first their claim ended at the unlock unless the job had read the file. That was wrong: `test -s` reads nothing, and a consumer missed a producer's lines.
Now every change counts. The holder asks twice a second whether anyone waits, until its next cut.

## What a test of the first version found

An independent test (model-labelled) found these within 20 minutes. Most have a Go test, and some a script in `test/regression/reports`.

| Fault | Fix |
|---|---|
| The winner of a `mkdir` rolled back, and its replay found the directory that the loser had published | A restarted server asks for its claims beyond the checkpoint, and hides those directories |
| A loser was `COMPLETED` before the directory existed | Its end waits for the winner's claim. The leader keeps that only in memory |
| A resume reset the published sequence, and so revived ended claims | A claim has the job's requeue time |
| The old name of a renamed, open file outlasted the claim | A publication extends the claims of the names that it leaves |
| A holder without a slot and waiters with slots deadlocked | It loses the lock after 15 s. A restart with a lock that another job has is a conflict |
| A reader waited for another job's open transaction, and failed | It proceeds after 1 s |
| Each task created its own database | An empty file that an open has created moves to the published one too |
| `9>lock` with the owner's name in the file was a conflict | So does a file that an open has truncated, and it is then truncated again |
| A queue that was emptied under a lock was not published | A synced version counts even if it is empty |
| `test -d out \|\| mkdir -p out` was a conflict if `out` stayed empty | The mount recognizes `mkdir -p`. Other programs still get that false conflict |

## The third test

It found 13 bugs in 35 minutes. Four were regressions from 2566f39d: [a nested job lacked a directory](bug-nested-job-lacks-lost-directory.md), a replay [hid an old directory](bug-replay-keeps-files-of-removed-directory.md) and [kept a claim](bug-replayed-lock-directory-is-never-released.md), and [a second lock gave a false conflict](bug-second-lock-causes-false-conflict.md).
In the others a claim was missing or insufficient, where 2566f39d has none and is wrong too. Removing the claims for locks would therefore fix at most one, and lose the updates that they protect, so they stay.

Reading the caller's path raised a miss in a live base from 144, 185 and 248 µs to 304, 352 and 412 µs. Those are three alternating runs of 5,000 lookups, on four CPUs of a loaded machine.

## Without a leader

Ranks must run on without the managers. So after 10 s a call proceeds, and further ones do not wait until the leader answers. The conflicts of [locked updates](locked-updates.md) and of renames then apply.
A `mkdir` that is denied later is treated like one that followed a test.

## Cost

Milliseconds for each call of one `sbatch` job, in three alternating runs on four CPUs of a loaded machine with one manager:

| Call | Before | With claims |
|---|---|---|
| `mkdir`, the first 50 | 0.41 to 0.51 | 2.2 to 2.5 |
| `mkdir`, the next 1,000 | 0.45 to 0.56 | 1.7 to 1.9 |
| Rename of an existing file | 1.6 to 1.8 | 2.2 to 2.6 |
| Open, `flock`, append and close of one file | 0.80 to 0.89 | 0.70 to 1.03 |
| The same, each time of a new file | 1.1 | 2.0 to 2.6 |
| An insertion into SQLite | 4.5 to 5.3 | 5.5 to 5.9 |

Six tasks with 120 claims by name and 144 updates under locks took 37 to 49 s and 132 to 164 checkpoints. All six runs were exact, four of them with a killed manager and a killed host.
These figures are from the first version, in which an append under a lock waited for no publication. Of 13 later runs with those faults, one failed: a descriptor that a restart had restored did not move at its lock. The 11 after that fix were exact.

## What remains

- Other users' jobs, jobs that do not publish the path, and programs outside the cluster take no part. A second `mkdir` by one of them is not detected.
- A directory that follows a test for itself and gets a file is detected only if two jobs create the same name in it.
- A `mkdir` without a leader is not detected if the winner's claim has ended before the leader answers. Nor is one beyond a job's 64 saved claims after a change of leader.
- A placeholder vanishes if the winner has removed its directory: [the options](bug-removed-directory-keeps-its-claim.md).
- A job that keeps taking a lock directory keeps the others waiting until it pauses for a publication.
- Linux keeps a lock on a directory from FUSE, so it has no claim. Nor is a replaced file refreshed that was opened before the lock of another file. Both end as conflicts.
  The agent could take such a lock from seccomp, but Linux ends it with the last descriptor, restores it and interrupts its wait without any request. To fail each job that takes one would break those that run alone.
- None of this has run on NFS.

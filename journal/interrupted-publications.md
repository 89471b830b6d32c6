# Interrupted publications

## Problem

A publication is acknowledged as a whole. If its writer crashed, or the job ended meanwhile, the next transfer wrote all its files again. An independent test (model-labelled) saw
2 of 14 jobs deliver 134 and 396 of their 400 products twice, with no fault. The product's own mark cannot tell, because the consumer has taken it along.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Log each file after its rename | A kill between the two repeats one file. An NFS client caches the log, so its crash repeats many, unless each line is synced |
| A redo journal: the next writer completes the staged publication, and sends its sequence to the export | Exact, but revocation must keep the temporary files, the journal must outlive the final transfer, and the leader's sequence gets a second source |
| List the temporary names before the renames, and let the revocation see which are gone | Chosen. The rename itself is the record, it needs no sync, and every failure of the mechanism only repeats a file |

A missing temporary name may also have been deleted by a user, and to take that for success would lose a product. So each directory has a sentinel, which is never installed,
sorts first and is removed first. The intent is written only if the lease is valid after the sentinels exist: one created after a revocation would vouch for names that the revocation removed.

The result is a key for each installed version in the job's record, like those of [explicit changes](explicit-changes.md). The keys of a complete publication stay until the next, which covers a lost acknowledgement too.

## What can still repeat

- One file that a writer on NFS had linked when it was killed. Its link count would show that, but a backup by `cp -al` raises it too, and would then lose a product.
- The files of a directory that a consumer has moved away with the sentinel, unless the job had renamed it into place.
- The files of a job that has moved its input directory, if the writer crashes before its answer to the leader. Any other final transfer [keeps its record until then](bug-repeated-final-output-hides-conflict.md).
- The lines of an append, if the writer crashes before it saves the record, and the file is emptied or [leaves its directory](bug-rotation-after-crash-repeats-lines.md) before the repetition.
- Everything in an output that is not ordered, which is that of a job that does not publish.

The repetition still transfers the contents of the files that it skips.

## Cost

Export and transfer to a local directory, in one process on 4 CPUs, with the changes of journal/explicit-changes.md included. The versions ran alternately, three times each, on a machine that other work
overloaded, so only the first row shows a difference. 100,000 files did not finish in the test's time limit there, for either version.

| Publication | 2566f39d | Now |
|---|---|---|
| A file of 1 MiB, an appended line and a removal (mean of 20) | 7.5, 9.1, 8.1 ms | 8.9, 11.1, 9.4 ms |
| 20,000 new files | 21.1, 19.5, 37.0 s | 19.3, 20.6, 18.2 s |
| One further file after those | 0.49, 0.41, 0.50 s | 0.58, 0.43, 0.43 s |

Each publication saves the record once more, and creates a sentinel in each directory. The record has 8 bytes for each file of the newest publication, so above about 500 files it is a visible file on ext4.

Deleting the record in a second step, in three alternating runs on four CPUs of a loaded machine:

| Case | Before | After |
|---|---|---|
| `sbatch --wait` of a job that writes one file (mean of 10) | 247, 258, 244 ms | 355, 320, 312 ms |
| An array of 60 such tasks | 6.2, 6.4, 5.1 s | 6.3, 6.0, 6.2 s |

One `sbatch` job that creates and publishes 100,000 files on tmpfs took 131 s with 2566f39d and 152 s now, in one run of both side by side. With either, each later job in that directory took 1.6 to 1.7 s, and the array 72 to 74 s.
By reading, every transfer searches the marked directories for obsolete output. That was not changed.

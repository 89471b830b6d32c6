# Explicit removals, changes that apply once, and staged appends

## Problem

An independent test (model-labelled) found a dozen ways in which a transfer deleted, repeated or cut a user's file in a live base. They had three causes.

- A transfer inferred removals: whatever had the job's mark and was not listed. Anyone can put a marked file at a path, by `mv` or `cp -a`.
- A listing is cumulative, and only files had sequences. Removals of the job's own files and changes of modes were applied by every transfer.
- Appends were written outside the order, and only the target file knew how much had arrived.

## Removals and modes

The export lists each whiteout as an output removal. The search for marked files still runs, but in a live base its result is removed only if it is listed. Names that only
transfers create, `NAME.job-output` and `gang-home`, keep the old rule, because the job has no whiteout for them.

Two ways to apply a change once were considered.

| Option | Verdict |
|---|---|
| Filter by the published sequence, as for files | Rejected on paper. `gang fetch` and jobs that do not publish have no sequence, stored whiteouts have none either, and a removal can be withheld or refused below the published sequence |
| A key for each complete change in the output directory's record | Chosen. Inputs already had it, it needs no migration, and it is exact whatever the leader has stored |

The final transfer deletes the record. A later `gang fetch` of an output that a host has wholly written therefore changes no mode and removes nothing in a live base. After an output that a client wrote,
the cluster does not know the directory, and such a fetch repeats them.

Whiteouts have sequences too, so that the server knows when the host has a removal. For that to hold, a publication that waits for an open file now applies the removals below its sequence, and one that is withheld or refused
becomes an unwritten path. At first the server was to compute whether a rename's source had been withheld. That is wrong if the job removes the destination between the cut and the acknowledgement.

A rename to a path that is not published does not withhold its source: a job that empties a published inbox expects it to be empty, and the final output has the file.

## Appends

No call both appends and records, so after a crash inside the write, the bytes at the announced offset may be the job's or an equal beginning of another program's. The two histories can leave identical files and records, so no rule is exact.
The writer counts them as its own if they are the whole write or end the file, and otherwise writes them again. Either way a warning names the offset. Another job's record settles the question.

The same holds if a resumed run appends other bytes. The hash of the announced write verifies only all of it, so a write that was cut in the middle stays, as a conflict. A tail is announced in parts of 16 MiB, so a crash between two parts is undone.

Reserving the space with `fallocate` first preceded the announcement. It changes the modification time, so a crash directly after it left a file that was neither the input nor recorded. Seed 66 of the random resumes found that.

# Former outputs in a successor's upload

**Problem.** A successor is uploaded at its submission, and gets its predecessors' changes at its start. In between the directory can hold any earlier transfer of a predecessor: a publication,
a `gang fetch`, or the output of a rolled-back run. The predecessor's last transfer undoes those on the host, and nothing undid them in the upload.

**Invariant.** An uploaded file that a transfer of an ancestor wrote is no input. The path gets what the predecessor has there at its end.

| Option | Verdict |
|---|---|
| The client reads the marks and the record of each predecessor while it uploads | Rejected: a transfer can run during the upload, and the record is in whichever directory was fetched to |
| Whiteouts in uploaded roots too | Rejected: they count against the metadata budget, so a job that removes many files would get `ENOSPC` |
| A hash of each saved version's path and time | Rejected: every cut would pay for the paths, and a removed input has no version |
| A bounded list of the paths that have lost a saved version, with its modification times | Chosen |

Every inode now has the times that it had in snapshots, as it already had in jobs with a live base. A removal, rename or replacement moves them to the list. A resume adds what the rolled-back output has
beyond the checkpoint, and the inputs that it lacks. A successor's tree inherits the list, because the third job of a chain may be uploaded at a worse moment than the second.

A wrong guess: the list was to apply always. But a user who restores a product with `cp -p` after the job's end has made it an input. So it is ignored if the predecessor had ended before the submission, and its output is written.

**What remains.** The list keeps 65,536 paths. A `NAME.replaced` that the last transfer renames back stays in the upload. A job that 2566f39d has saved has no list for its earlier removals.

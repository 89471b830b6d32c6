# Repeated resumes in a live base

## Problem

A job that failed and was resumed twice could double an append, empty a file that it had only touched, or lose a renamed one. Random job scripts showed that when each resume came within a second of the failure.

The resumed server read one output, the newest, and took every other version in the base for someone else's change. But a resume does not wait for the transfer, so the base could still hold the
*first* output. Its appended file became the input of the third run. Its touched file was hidden by the inherited whiteout and not restored, so `touch` created an empty one.
The timing was only the trigger: a job without a client has the same state for days.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A resume waits for the transfer | A full disk or a dead client leaves a partial output for good, and a paused writer continues later |
| A resume first writes the checkpoint's state to the base | The same, and the user loses the output before the job has run |
| The server reads the transfer's marks and record | Says nothing of a transfer that is still running, and the record is in another root |
| The job's record retains every output | It has a size limit, and each output pins its data |
| Whiteouts carry the history | A run that renames or removes a directory loses them |
| **The tree lists, by path, what each rolled-back output may have left** | Chosen. It depends on no state of the transfers. It costs one entry for each changed path, and one for a whole new directory |

## What the model test found

`TestRandomResumesMatchAPlainDirectory` stops each transfer at a random step, and then revokes it or lets it continue, before or after the resume. The previous code fails 5 of its 24 seeds.

| Found by | Cause | Now |
|---|---|---|
| Reading | One link for each path kept the original, so it could be that of another version | Its name includes the size and time |
| Reading | The server looked for the link and then opened the path, and a transfer could replace the file in between | It opens the path first |
| Reading | An append that was interrupted before its mark was neither input nor output | The record lists begun appends, and the next transfer marks them |
| Reading | A job that ended without an output and resumed from before a stall or a memory kill forgot the checkpoint that had been written | That is retained as its output |
| 1 of 200 seeds | A directory that an output created again after a checkpoint had removed it was visible | Any directory there is hidden |
| 9 of 1,000 seeds | An append kept the mode of a rolled-back `chmod` | It sets the mode if an earlier transfer did |

A file that the job begins with `O_APPEND` is written in place, so its time is that of the transfer, or of another job's append. It is hidden whatever its time. A resumed job therefore misses
a file that the user has put at that name, as it misses an edit of a file that it has appended to.

If a crash interrupts the write of a tail, and the resumed job appends other bytes, the rest cannot be told from another job's append. That is a conflict, which names the file.

## Originals of a job that is never resumed

The leader has a host delete them when it removes the job, by `gang remove` or by expiry. The request is not stored, since the job's record is gone, so a change of the leader in that moment leaves them.
Hosts that delete their copy of the record could do it instead, but the copy is sealed.

## A directory that the host renames before a resume

A job changed `active/counter` and failed, its output was written, and the host renamed `active`. The resume looked for the original at the old path, and took its absence for
someone's removal. The job then followed the directory, where a whiteout hid its own output: `counter` was missing, and its next version replaced the file without a conflict.

The resume now compares the identity of each known directory that has an input to restore, and fails with both paths if a search finds it elsewhere. Restoring from the new path was not built:
the originals' names and the undone changes are keyed by the old one, and a second resume would need both. A directory that the checkpoint does not know has no identity, and counts as removed.
The failed resume writes the output once more, at the old path, so the user must replace that copy.

The user may have renamed the directory to keep the failed run's results, which a resume there would remove.

## A rename that the rolled-back run has followed

The undone changes then had the new path and the checkpoint the old one. The resumed job failed as if it had changed files under both. If the host had reversed the rename, nothing hid the output.

| Option | Result |
|---|---|
| Key the undone changes by the directory's identity | A directory that an output creates has none, and the transfer's marks would still have the old path |
| Import the rolled-back versions as inputs that the job has replaced | Needs no change of the transfer, but a second resume would restore them |
| **Move the checkpoint's directory to its path in the output, list the changes, and move both back if the host has the old name** | Chosen. It reuses the move of a running job, and needs one `stat` and no search |

The tree lists its moves. The resume finds an original under the names of its former paths. The first transfer that learns of a move copies the marks and its record to the new path.
Trying the former paths in every transfer would be simpler, but a published file that the user later moves into that directory would be removed as obsolete.
The copied marks also ended the conflict that a resumed job had with its own earlier output in a renamed directory, which was kept as `NAME.replaced`.

`TestRandomResumesFollowTheHostsRenames` runs the random scripts in a directory that the host renames between them.

| Found by | Cause | Now |
|---|---|---|
| 3 of 24 seeds | A restored directory had no identity until its first lookup, so a rename before that was a removal | The resume reads it |
| 1 of 600 seeds | An outdated base link at the old path had the directory's identity too, and could not move | One entry is selected for each identity |
| 1 of 1,000 seeds | The search for a directory's new path found one below its old path. The lookup of that searched again, until the agent's stack overflowed | The search compares the birth time, since inode numbers are reused. A directory that really is below its old path fails the job by name |
| Reading | The whiteouts for an output below a directory that the checkpoint had removed were dropped, so `mkdir` showed that output | They are nested in that directory's whiteout |
| Reading | A directory that came back to its first name counted its superseded tails twice | The move deletes the inputs at the old path |

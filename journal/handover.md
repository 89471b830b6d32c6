# Handing published paths back to the host

**Problem.** The job's state hid a live base even after the base had the job's change. Only changed regular files were compared with the base. So a removal hid a returned
file for good, a directory outlived its removal, and a resume wrote every product again. Seven reproducers showed it.

**Invariant.** Once a publication has written the job's last change of a path, a lookup returns what the base has, unless the job has the file locked or open for writing.

| State | When it is given up |
|---|---|
| A file or symbolic link | The base has another type, size, time or target, more hard links, or nothing. The exceptions for appends and for changes of attributes are gone. Other permissions are copied into the job's version instead, so that `gang fetch` and a resume still have that |
| A whiteout | It hides something, and its removal is published. Its input goes with it |
| A directory | The base lacks it or has another one, and everything at and below it is published. If the host has only renamed it, it moves as before, unless the job has used the new name |

Each is decided by an examination that bypasses the cache of NFS and begins after the publication.

Retiring all whiteouts at the publication was rejected: a resume needs their inputs to restore what the job had removed. If the base has something at the path, that version stays anyway.

Dropping a directory recalls every lease below it, also the requester's. A host with a delegation creates files without waiting for the server, and those would have no path.

## Resumes

| Option | Verdict |
|---|---|
| Start at sequence 0, as before | Consumed products return, and edits are displaced |
| Keep the leader's sequence | Unsafe by itself: the replay reuses sequences, and the paths that the rolled-back run changed would count as published. It would also have to fall if that run's output is lost |
| Keep it in the tree | Chosen |

The leader still resets `Job.publication`, and attaches it to the output. The server compares the checkpoint with that output, numbers on from its last sequence, and gives a new
one to each path that differs. `Tree.published_sequence` is stored in the same image as those numbers, so neither is ever used without the other. Exports take the higher of both sequences.
A job that an earlier release has resumed has none, and publishes everything again, as it would have.

A directory that the resumed job must follow through the host's rename is still published again as a whole.

## Own versions

A whiteout hid every modification time between the oldest and the newest saved version, which spans years after `cp -p`. It now has the exact times. Above 129 versions of a file
it joins the closest ones. A file that the job only appends to keeps a range, because an append in place can leave the time of its transfer. Stored ranges have no gaps, and mean what they did.

## Cost

Three alternating runs of 2566f39d and of this design, on tmpfs and four cores of a heavily loaded machine, so that only large differences count. A run with 100,000 files did not end in time there.

| Operation | Before | After |
|---|---|---|
| Create 10,000 files | 10.1 to 11.6 s | 9.2 to 10.6 s |
| Publish them | 4.9 to 14.3 s | 5.0 to 21.4 s |
| First `stat` of each after that, which checks its mark | 3.5 to 6.7 s | 10.6 to 14.6 s |
| Second `stat` | 3.8 to 6.3 s | 5.8 to 9.6 s |
| First write to each of 1,000 existing files (six runs) | 1.2 to 1.8 s | 1.0 to 2.3 s |

## What remains

- A job that does not publish a path gets no acknowledgement, so its whiteouts and its own versions stay.
- A file that is locked or mapped stays the job's, because its descriptors must keep one version. [One that is only open for writing](bug-open-published-file-ignores-host-change.md) does not.
- An existing directory whose mode the job has changed stays, because a transfer would undo that mode on the next one at its path.

## The model test

`TestRandomSharedDirectoryMatchesAPlainDirectory` lets two publishing jobs and a user take 30 turns of up to three operations, with restarts, resumes and killed writers, and compares each result and tree with a plain directory.
`TestRandomRacesLoseNoRecord` lets them race with appends, open descriptors, updates under `flock`, edits and rotations, and looks for every record. Neither models the caches of NFS, successors, or a file system without extended attributes.

After the reproducers passed, the first test still failed in 22 of 60 seeds. It found these, each of which now has a direct test:

| Fault | Fix |
|---|---|
| A symbolic link that someone created again with the same target could not be removed | Its time counts |
| Nor could a copy with the same size and time be removed or replaced, such as one that another job's resume had restored | The first lookup of each version checks the job's mark |
| A write missed a hard link that the user had added to a published file | More links supersede the job's version |
| An input to which the job had only added a link outlived its removal | Its names get a sequence |
| A directory that the user had replaced by another could not be removed | It is dropped like a missing one |
| After a restart, following a rename published the directory's files again, over edits | The last publication that saw the directory is saved, and a missing old path proves the order too |
| A removal was repeated under a directory's new name | The record's keys follow the rename |
| A job that had once removed a directory took over the mark of another job's new one, which that job then could not remove | It replaces only its own mark |
| Its output also created that path again after the user had removed it | Only a resume restores an input |
| A published `chmod` was undone on a file that the user moved away and back | A superseded update is not reverted |

A later run with all operations failed in 10 of 150 seeds, and the first fixes uncovered two more faults. A throwaway shrinker cut each to at most eight turns, and `TestShortHistoriesMatchAPlainDirectory` has those that are fixed:

| Fault | Fix |
|---|---|
| A touched or restored input kept the job's copy, although no mark tells that from someone else's. So did a file whose other hard link had changed | Both are handed over at their first lookup, whatever the base has |
| A file that the user moved onto an equal one passed for the job's | Only the mark for that path counts |
| A resume undid a `chmod` that only the rolled-back run had seen | The tree lists the adopted modes |
| A listing, and so the rename of a directory, missed a `chmod` | It compares permissions |
| A new link of a published file was a copy until the job's end, which then undid a `chmod` | It is linked to the published file. The final join skips a file with other permissions |
| A resume restored only one hard link | All its names get a sequence |

With `redeliver` and `resume-unseen`, which are now on, 120 seeds pass. With `hard-link`, an unfinished run of 100 seeds still had two failures. A rename separates a file from the links that the tree lacks, and
a resume failed for a missing original. The user's consumer now separates the links that it moves out of the base, which is the known `outside-hard-link-stays-old`.

The writer [now links it](bug-renamed-hard-link-is-separated.md), and all operations are on. The first 1,000 seeds found these:

| Fault | Fix |
|---|---|
| A renamed file keeps its inode in the base, so the next lookup led back to the superseded copy | A published copy is joined to no further name |
| A resume missed the original of a file that the job had published and imported again | The job's mark on a superseded version does not count |
| A write brought back a hard link that the host had removed since its last lookup | An import examines all known names |
| After the host had replaced one of two hard links, a cached name led to the other | The server recalls the directory's lease |
| The rename of a directory kept the other names of its files for the job | They get its sequence |
| A file with the size and time of a superseded one outlived its removal | The listing says that the job has removed such a version |

After these fixes, seeds 0 to 999 of the first test pass, on tmpfs.

# appended-file-ignores-equal-size-edit

Found by an independent test of the users' files (model-labelled). The job never saw an edit of equal size in a published file that it had written with `>>`.

Cause: The comparison ignored the time of such a file, because only a file's owner can set it after an append.

Fix: The time always counts ([design](handover.md)).

Test: `TestPublishedPathBelongsToTheHost` and test/regression/files/appended-file-ignores-equal-size-edit.

Cost: Another user's file is no longer the job's output once the job has looked it up after the publication of its append, as if someone else had appended too.

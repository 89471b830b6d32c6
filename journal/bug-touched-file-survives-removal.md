# touched-file-survives-removal

Found by an independent test of the users' files (model-labelled). The job kept finding a removed file on which it had run `touch` or `chmod`.

Cause: A missing file counted as unwritten if the job had changed only its attributes.

Fix: The exception is gone ([design](handover.md)). A file to which the job has only added a hard link had the same fault.

Test: `TestPublishedPathBelongsToTheHost` and test/regression/files/touched-file-survives-removal.

Cost: none.

# removed-directory-returns-after-host-rename

Found by an independent test of the users' files (model-labelled). The job removed a directory under the name that the host had given it. It came back in the job, and partly on the host.

Cause: The job's state at the old name was moved to the new one, regardless of the whiteout there.

Fix: That state is dropped if it is all published. Otherwise the job fails and names both paths ([design](handover.md)).

Test: `TestPublishedPathBelongsToTheHost` and test/regression/files/removed-directory-returns-after-host-rename.

Cost: none.

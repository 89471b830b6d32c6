# redelivered-file-stays-hidden

Found by an independent test of the users' files (model-labelled). A symbolic link, or a file copied with `cp -p`, that arrived again after the job had removed it stayed hidden for good.

Cause: The whiteout outlived the publication of the removal, and matches by target, or by size and time.

Fix: A lookup retires a whiteout whose removal is published ([design](handover.md)).

Test: `TestPublishedPathBelongsToTheHost` and test/regression/files/redelivered-file-stays-hidden.

Cost: One uncached examination for each such name.

# removed-directory-stays-visible

Found by an independent test of the users' files (model-labelled). The job kept finding a published directory that a consumer had removed, and `mkdir` gave `EEXIST`.

Cause: Only files were compared with the base after their publication.

Fix: A directory whose changes are all published is dropped when the base lacks it ([design](handover.md)).

Test: `TestPublishedPathBelongsToTheHost`, `TestDirectoryWithAnUnpublishedChangeOutlastsItsRemoval` and test/regression/files/removed-directory-stays-visible.

Cost: A publication examines each new directory once.

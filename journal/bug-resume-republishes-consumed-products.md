# resume-republishes-consumed-products

Found by an independent test of the users' files (model-labelled). After `gang resume`, every product ever published was written again. Moved ones returned, and an edited one was displaced.

Cause: The resume reset the published sequence to 0.

Fix: The tree keeps the sequence, and only the paths that the rolled-back run changed get a new one ([design](handover.md)).

Test: `TestResumePublishesOnlyWhatTheRolledBackRunHasChanged`, `TestResumeKeepsWhatWasPublishedWithTheOutput` and test/regression/files/resume-republishes-consumed-products.

Cost: A resume walks the job's tree once more. A job that publishes without a live base now reads the tree of its earlier output too.

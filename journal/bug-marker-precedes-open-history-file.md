# A marker preceded the history file that it announced

Found by an independent test of users' reports (model-labelled). The model synced its open history file and then created a marker. A second job found no records.

Cause: `fsync` never reached the server, and an open file had no version to publish.

Fix: in a job that publishes, `fsync` counts as a close and a new open. The rules for a reopened file then apply. SQLite's journals are exempt, because a reader would roll back the open transaction in the published database. So are mapped files, which each cut syncs.

Test: `test/regression/reports/marker-precedes-open-history-file` and `TestSyncedFileIsPublishedWhileItIsOpen`.

Cost: a round trip for each `fsync`. A synced file is published whole each time, unless it is open with `O_APPEND`. One that is overwritten after its `fsync` delays later files until the next, or for 30 s.

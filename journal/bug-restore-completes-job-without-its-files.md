# After a restore, a job was complete without its files

Found by an independent test of the operator's tools (model-labelled). Its `afterok` dependent computed from yesterday's file.

Cause: a record that a host returns loses its pending delivery, and a job without a delivery counted as written.

Fix: [one definition of an ended job](ended-jobs.md). The job is `COMPLETING` until `gang wait` writes it. Hosts still do not repeat that delivery by themselves: it may have been completed hours ago, and no record in the directory says so yet.

Test: `test/regression/administration/restore-completes-job-without-its-files`, and `TestOrderOnlyDependencyWaitsForAClientThatWritesTheOutput`.

Cost: the owner must run `gang wait`, as the reason says.

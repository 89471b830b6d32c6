# A backup lacked the usage of running jobs

Found by an independent test of the operator's tools (model-labelled). A restore dropped up to an hour of each.

Cause: it had the stored records, which are charged only when they are saved.

Fix: a backup includes the usage up to its own time.

Test: `test/regression/administration/restore-loses-usage-of-running-job`.

Cost: none.

# SQLite's persistent journal was a conflict

Found by an independent test of [claims](claims.md) (model-labelled). With `journal_mode=PERSIST` the rows were exact, and the tasks failed.

Cause: as root, SQLite calls `fchown` on the journal that it opens to read. That made the file the job's before it had the claim. A read before the claim [counted too](bug-second-lock-causes-false-conflict.md).

Fix: a `chown` to the present owner and group changes nothing.

Test: `test/regression/reports/persistent-sqlite-journal-fails-array` and `TestChownToThePresentOwnerChangesNothing`.

Cost: such a call leaves the change time.

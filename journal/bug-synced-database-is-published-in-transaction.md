# A database was published inside a transaction

Found by an independent test of the fixes (model-labelled). A reader got rows that were later rolled back.

Cause: the previous commit's `fsync` was a closed version, and one that is overwritten for 30 s is published as it is.

Fix: a file on which SQLite holds its lock for writing is left out instead. The end of the transaction syncs it again.

Test: `test/regression/reports/synced-database-is-published-in-transaction` and `TestDatabaseIsNeverPublishedInsideATransaction`.

Cost: later files still wait for those 30 s, and then precede the commit.

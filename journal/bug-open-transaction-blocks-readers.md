# One job's open transaction failed another's SELECT

Found by an independent test of the fixes (model-labelled). The reader waited for 60 s, and got "database is locked".

Cause: each transaction waited for another job's [claim](claims.md), because it might write.

Fix: it proceeds after 1 s, and the next ones do not wait for 10 s.

Test: `test/regression/reports/open-transaction-blocks-readers` and `TestOpenWriteTransactionExcludesNoReaderOfAnotherJob`.

Cost: that second.

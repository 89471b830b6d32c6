# A job whose client wrote only a part of its output stayed `COMPLETING`

Found by an independent test of the fixes of workflows (model-labelled). Its `afterany` dependents never started. This was a regression of [the definition of an ended job](ended-jobs.md).

Cause: a client told the leader nothing about a partial output, so the leader kept waiting for it.

Fix: the client reports it, and the job then counts as ended with unwritten files, as after a host's partial delivery.

Test: `test/regression/workflows/attached-conflict-stays-completing`, and `TestPartialOutputOfAClientEndsTheJobAsUnwritten`.

Cost: none.

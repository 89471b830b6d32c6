# hung-log-rolls-back-coordinator

Found by an independent test of the core (model-labelled). An agent's standard error was a file on the disk that hung. Its coordinator blocked in its first log record, so the job was rolled back instead of handed over.

Cause: each record was written on its caller's goroutine, under the handler's mutex.

Fix: another goroutine writes. A caller waits for it for at most 250 ms, and later callers only queue until the output has caught up. A purely asynchronous log would lose the last records of a crash.

Tests: `TestStalledLogDelaysOneRecordAndReportsItsGap`, `test/regression/operator/hung-log-rolls-back-coordinator`.

Cost: a switch of goroutines for each record. A stall drops what exceeds 8 MiB, and the log then says how many records it lacks. A daemon that exits during a stall loses the queue.

# child-stop-reported-again

Found by an independent test of the runtime (model-labelled). After a move, `waitpid` repeated a stop and missed a continuation.

Cause: the image had no wait state, and the restore sent a new `SIGSTOP`.

Fix: the capture asks each parent with `WNOWAIT`. The restore repeats the stop, the continuation and the wait before it discards `SIGCHLD`. A
`SIGCONT` that is pending at a freeze is also kept now, without its sender.

Tests: `test/regression/runtime/child-stop-reported-again`, `TestRandomStateIsRestored`.

Cost: one injection for each parent in a capture; optional fields in the image.

# writer-crash-hides-conflict

Found by an independent test of users' files (model-labelled). A writer crashed after it had replaced a conflicting file, and the repeated transfer reported
nothing.

Cause: The conflict was only in the writer's memory.

Fix: The first conflict is saved in the record before the replacement, and stays until a transfer completes. A crash between that completion and the answer to
the leader still hides it.

Test: test/regression/files/writer-crash-hides-conflict, `TestRepeatedTransferReportsTheSameConflicts`.

Cost: One save of the record in a transfer with a conflict.

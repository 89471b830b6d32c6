# writer-crash-hides-conflict

Found by an independent test of users' files (model-labelled). A writer crashed after it had replaced a conflicting file, and the repeated transfer reported
nothing.

Cause: The conflict was only in the writer's memory.

Fix: A conflict is saved in the record before the replacement, and each transfer of an ended job reports it again. The final one deletes the record, so a crash
between that and its answer to the leader still hides the conflict.

Test: test/regression/files/writer-crash-hides-conflict, `TestRepeatedTransferReportsTheSameConflicts`.

Cost: One save of the record for each of the first 10 conflicts.

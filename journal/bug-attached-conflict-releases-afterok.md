# `afterok` ignored a conflict that a client found

Found by reading the code. `gang run` exited with 1, and the dependent ran.

Cause: the client's confirmation did not mention the conflict.

Fix: it does, and the job's record keeps it until a resume.

Test: `test/regression/workflows/attached-conflict-releases-afterok` and `TestConflictThatAClientFindsFailsAfterOK`.

Cost: none.

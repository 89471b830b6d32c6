# client-publication-hides-conflict

Found by an independent test of users' files (model-labelled). `gang run` published a conflicting file for an outbound message, and exited with 0.

Cause: The client passed a publication's warnings only to the leader.

Fix: The output directory's record keeps the conflict, and the last transfer reports it again.

Test: test/regression/files/client-publication-hides-conflict.

Cost: none.

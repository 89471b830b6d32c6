# A canceled job's late output reverted that of its failed successor

Found by an independent test of the clients (model-labelled). A log lost its last line, and a lock file returned.

Cause: outputs were ordered only against successors that had succeeded, and a canceled job's never counted as unfetched.

Fix: the order covers every ended successor and every unwritten ancestor.

Test: `test/regression/clients/late-output-reverts-failed-successor`.

Cost: none.

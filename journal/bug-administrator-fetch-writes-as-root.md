# administrator-fetch-writes-as-root

Found by an independent test of administration (model-labelled). An administrator's `gang fetch` to a user's output directory replaced a file in another of the
job's roots, which the user could not write.

Cause: The roots were written at their true paths by whoever fetched to the output directory.

Fix: For a job of another user, the client follows no root and no link. Their changes go to `outside.job-output`.

Test: test/regression/administration/administrator-fetch-writes-as-root.

Cost: none.

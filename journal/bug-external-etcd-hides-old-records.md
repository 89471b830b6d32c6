# Old records of an external etcd were not detected

Found by an independent test of the operator's tools (model-labelled). After etcd had returned with an older snapshot, a job failed because the checkpoint in its record was gone.

Cause: only the embedded member gave its revisions to the witness, so hosts learned none.

Fix: each transaction with changes also writes one key, and that key's version is the revision which the leader and the hosts remember. etcd's own revision was rejected: other programs raise it, and so does `--bump-revision` in a restore.
The leader also compares it with its own disk, because etcd can return with old data while the managers run.
The first version missed that case if the snapshot was from the current term: it has the term's leader key, so the leader went on writing to it. Each commit now also requires the count that the term expects.

Tests: `TestExternalEtcdWithFewerWritesIsOutdated`, `test/regression/operator/external-etcd-hides-old-records`.

Cost: one more write in each transaction, and one read every 500 ms. In its first term after a start, a manager that has led before answers no command about jobs until more than half of the hosts have connected or are removed.
With the embedded etcd, another manager that has kept running spares it that wait.

# A chain lost the changes of an unwritten first job

Found by an independent test of the clients (model-labelled). The third job read the file from before the chain.

Cause: a written predecessor dropped all that it had inherited.

Fix: its changes count as written only if those of all jobs that it has inherited from are.

Test: `test/regression/clients/written-job-hides-unwritten-ancestor`.

Cost: none.

# `afterok` fired while `gang run` was writing the files

Found by an independent test of Slurm's commands and workflows (model-labelled). The successor found none or some of them.

Cause: only a host's delivery counted as pending.

Fix: [one definition of an ended job](ended-jobs.md).

Test: `test/regression/workflows/afterok-precedes-files-of-gang-run`, and `TestOrderOnlyDependencyWaitsForAClientThatWritesTheOutput`.

Cost: if the client was killed, the job is `COMPLETING` and its dependents wait, with that reason, until `gang wait`.

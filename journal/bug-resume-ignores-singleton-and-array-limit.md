# A resumed job ignored `singleton` and its array's limit

Found by an independent test of the clients (model-labelled). Two cycles of one name ran at once.

Cause: both were tested only before a job's first start.

Fix: every queued job passes one gate, in which an array and a singleton's name are groups with a limit. A job that has run before passes first.

Test: `test/regression/slurm/resume-ignores-singleton-and-array-limit`.

Cost: none.

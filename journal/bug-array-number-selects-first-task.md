# `gang` commands took an array's number for its first task

Found by an independent test of the clients (model-labelled). `--after` started a job after one of three members, and `gang wait` exited with 0 although a task failed.

Cause: the array's number is also that task's.

Fix: `--after`, `gang wait` and the commands that take several jobs select all tasks. `NUMBER_INDEX` selects one.

Test: `test/regression/slurm/array-number-selects-first-task`.

Cost: none.

# conflicted-task-expires-before-array

Found by an independent test of the clients (model-labelled). An array's task had failed with a conflict, and expired while another task stayed. `afterok` on the array was then met.

Cause: expiry kept a task with its array only if its state was not `succeeded`, which a task with a conflict has.

Fix: expiry also keeps a task whose files are in conflict or unwritten, by the function that `afterok` and `sacct` use.

Tests: `TestTaskWithAConflictStaysWhileAnotherTaskDoes`, `test/regression/reports/conflicted-task-expires-before-array`, which runs 1,000 jobs and so is not in CI.

Cost: none.

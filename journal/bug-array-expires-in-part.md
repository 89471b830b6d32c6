# A part of an array passed for the whole

Found by an independent test of the operator's tools (model-labelled), also in 2566f39d. One task was canceled, and the others succeeded. After 1,000 more canceled jobs only that task had expired, so `gang wait` succeeded and an `afterok` job ran without its result.

Cause: tasks expired together only within one class of retention, and not with a task whose output was unfetched.

Fix: a task that did not succeed stays while any task of its array does. Keeping all tasks was rejected: one resumable task would keep 1,000 records for 7 days, outside every bound.

Test: `test/regression/operator/array-expires-in-part`, `TestCanceledTaskStaysWhileAnotherTaskDoes`.

Cost: the canceled tasks of an array stay for as long as its last kept task.

# array-without-first-task-is-unknown

Found by an independent test of the clients (model-labelled). With only a later task of an array left, `gang wait` said that the array did not exist.

Cause: the client expanded an array's number only for several tasks, and the leader knows that number as the first task's.

Fix: it expands the number for one task too.

Test: `test/regression/reports/array-without-first-task-is-unknown`.

Cost: one more call for such an array.

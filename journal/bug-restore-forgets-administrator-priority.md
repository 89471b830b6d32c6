# A restore forgot that an administrator had granted a priority

Found by an independent test of the operator's tools (model-labelled). The update had kept the job's own value.

Cause: only a change of the spec made hosts update their copies of a running job's record.

Fix: so does a change of who has set the priority.

Test: `test/regression/operator/restore-forgets-administrator-priority`.

Cost: none.

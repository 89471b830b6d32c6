# Another user's dependency kept a job from being removed

Found by an independent test of the operator's tools (model-labelled). The job did not expire either.

Cause: every waiting dependent kept the record, also one that needs no output.

Fix: a removal first deletes the order-only dependencies of other users' jobs that the job has met. One that it has not met fails, as before.

Test: `test/regression/administration/other-users-dependency-blocks-removal`, and `TestOrderOnlyDependentNeitherKeepsNorNeedsTheRecord`.

Cost: none.

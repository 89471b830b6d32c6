# A user could add a job to another user's array

Found by an independent test of the operator's tools (model-labelled). Canceling it canceled the owner's `afterok` dependents.

Cause: the leader took any array number from the client.

Fix: the number must be that of an existing array of the caller. The other fields that name a job were checked: previous runs, dependencies with output, ensembles, shared inputs and request IDs are resolved for the owner.

Test: `test/regression/administration/other-user-joins-array`, and `TestUserCannotJoinAnotherUsersOrAFutureArray`.

Cost: none.

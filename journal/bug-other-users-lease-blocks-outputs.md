# other-users-lease-blocks-outputs

Found by an independent test of administration (model-labelled). A user kept touching the lease of his own job in `/scratch`, and no output of any user below it
was written.

Cause: The leader ordered the deliveries to nested directories across owners, and a user can delay his own without limit.

Fix: Deliveries are ordered for each owner. A lease file of another user is ignored. The wait for the job's own lease still counts as progress: its holder may
be a client with a long transfer.

Test: test/regression/administration/other-users-lease-blocks-outputs, `TestOutputDoesNotWaitForAnotherOwners`,
`TestLeaseOfAnotherUserIsNeitherAwaitedNorRevoked`.

Cost: If jobs of two users write one path, the later writer's version has the name, not that of the later job. The other is kept as `NAME.replaced`, as before.

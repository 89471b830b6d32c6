# host-cannot-join-under-added-leader

Found by an independent test of administration (model-labelled). While a manager that had been added was the leader, a host waited to join without limit.

Cause: The join dialed only the configured managers, and the join server announced none.

Fix: It announces them like the other server, and the agent also dials those that it has stored.

Tests: test/regression/administration/host-cannot-join-under-added-leader.

Cost: A caller without a token learns the managers' addresses. A follower cannot check a token.

# held-after-replica-loss

Found by an independent test (campaign; model-labelled). On a full link, a job was held for over 40 s after its replica host's crash.

Cause: The save's deadline rate counted only changed memory.

Fix: Each demand of the replica states a lower bound on the bytes that it lacks, and the sender adds them to the transfer. That covers volumes and repeated cuts too.

Tests: test/regression/campaign/held-after-replica-loss/check on an idle machine; `campaign/commit-after-replica-loss` and `TestReplicationExpectsAllThatTheReplicaLacksBeforeItSends` in CI.

Cost: such a save slows the ranks in order to meet its deadline.

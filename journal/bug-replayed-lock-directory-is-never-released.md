# A lock directory stayed claimed after a restart

Found by an independent test of [claims](claims.md) (model-labelled). Other jobs got `EEXIST` for an absent directory for as long as its former holder ran. 2566f39d passes.

Cause: the claim kept the sequence of the rolled-back run, which a replay with fewer changes never reached.

Fix: a request of a later incarnation replaces the sequence. The claims that a replay has not repeated after five minutes end with its next publication.
To end them at the restart was rejected: the replay's `mkdir` would then fail on the directory that a loser has published.

Test: `test/regression/reports/replayed-lock-directory-is-never-released`, `TestReplayLowersTheSequenceOfAClaim` and `TestClaimThatTheReplayDoesNotRepeatEndsAfterATimeout`.

Cost: none.

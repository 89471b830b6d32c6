# A longer replay lost its own `mkdir`

Found by an independent test of the fixes of live bases (model-labelled). The replay wrote a heartbeat first, and then got `EEXIST`. No job won, and both succeeded.

Cause: the heartbeats used up the sequence at which the rolled-back claim ended.

Fix: a restarted server tells the leader its checkpoint's sequence. The later claims then last until the replay repeats them, or [for five minutes](bug-replayed-lock-directory-is-never-released.md).

Test: `test/regression/reports/longer-replay-loses-mkdir-claim`, `TestReplayWinsAMkdirAgainAfterMoreChangesThanBefore` and `TestRolledBackClaimOutlastsTheReplaysOtherChanges`.

Cost: a name that the replay never claims again stays claimed that long.

# No job won a mkdir

Found by an independent test of the fixes (model-labelled). The winner rolled back, the loser's output created the directory, and the replay got `EEXIST`.

Cause: the replay's lookup found the directory before any [claim](claims.md) was examined.

Fix: a restarted server asks the leader for its claims beyond the checkpoint, and hides those directories while they last.

Test: `test/regression/reports/replayed-mkdir-loses-its-claim` and `TestReplayWinsAMkdirAgainThatTheLoserHasPublished`.

Cost: one call to the leader for each restart of a job that publishes.

# A replay of `rm -rf out; mkdir out` kept the old files

Found by an independent test of [claims](claims.md) (model-labelled). After a restart, the previous day's files entered the result of a job that succeeded. 2566f39d passes.

Cause: a replay hid every directory for which it had a rolled-back claim, so that it would win again. That included the one that it was about to remove.

Fix: a claim says whether the job had removed something at that name, and such a directory stays visible.

Test: `test/regression/reports/replay-keeps-files-of-removed-directory` and `TestReplaySeesTheDirectoriesThatItHadReplaced`.

Cost: if the removal is published and another job has then published the directory, the replay's `mkdir` fails with `EEXIST`.

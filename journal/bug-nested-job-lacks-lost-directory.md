# nested-job-lacks-lost-directory

Found by an independent test of the clients (model-labelled), as a regression of [claims](claims.md). Two jobs created one directory with `exist_ok`. The loser submitted a job that wrote there, and that job failed with "Directory nonexistent".

Cause: the loser has only a placeholder, which its publication omits. The leader delayed the loser's end until the winner had published, but not the jobs that it submitted.

Fix: such a job does not start while its submitter awaits a winner.

Tests: `TestChildOfTheLoserOfAMkdirStartsOnceTheWinnerHasPublishedIt`, and `test/regression/reports/nested-job-lacks-lost-directory`, which failed 5 of 7 runs without the fix.

Cost: the job starts after the winner's next publication.

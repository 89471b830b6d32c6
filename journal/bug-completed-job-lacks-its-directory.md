# A completed job lacked its directory

Found by an independent test of the fixes (model-labelled). It had lost `mkdir -p` to a job whose publication was late, and its dependent got `ENOENT`.

Cause: a placeholder is no output.

Fix: the loser has not ended until the winner's [claim](claims.md) has. Creating the directory instead would leave a lock directory behind.

Test: `test/regression/reports/completed-job-lacks-its-directory` and `TestLoserOfAMkdirEndsOnceTheWinnerHasPublishedIt`.

Cost: its dependents wait for that publication. A change of leader forgets this.

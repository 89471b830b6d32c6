# A job after a failed one read that job's version of a corrected file

Found by an independent test of shared directories (model-labelled). It exited with 0.

Cause: only the output of a job that had succeeded counted as written.

Fix: the leader tells the host whether the output awaits a fetch, whatever the job's state.

Test: `test/regression/files/after-any-reads-stale-file`, and `TestSuccessorWithALiveBaseWaitsForTheOutput`.

Cost: none.

# A repeated final output hid a conflict

Found by reading the code. If the agent or the leader failed after the writer's end, the job succeeded with the user's version in `NAME.replaced`, and consumed products returned.

Cause: the final transfer deleted its record before the leader had saved its result.

Fix: it keeps a record that has conflicts, appends, removals or ordered files. The leader saves the result, has a host delete the record, and then reports the output as written. A client deletes it after its confirmation.
A deletion after the report was rejected: its lease would appear in a directory that the user is already listing or removing.
A revocation now also takes each temporary name away before it examines it, so a paused writer cannot install one unrecorded.

Test: `test/regression/files/repeated-final-output-hides-conflict`, `TestRepeatedFinalTransferKeepsItsConflictsAndRepeatsNoProduct` and `TestAppliedOutputIsNotWrittenAgainAndKeepsItsConflict`. The revocation's race has no test.

Cost: a second writer process and a commit for such a job: [figures](interrupted-publications.md#cost). The next output for the directory does not wait for it.

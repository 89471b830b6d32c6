# confirmed-replica-aborts-cut

Found by reading, as what [an earlier fix](bug-commit-names-replaced-replica.md) left. A host without ranks died after it had confirmed a copy, while a slower writer was still saving. The cut aborted, and on tight disks all hosts sent their changes again.

Cause: A writer that had answered its Save had closed its images, and the step could not be repeated. Nobody watched a replica host whose copies were finished, so only the leader's refusal of the commit showed its failure.

Fix: A writer keeps its images until the operation ends. After a save of a second or more, the coordinator asks the leader about the replica hosts that have no rank of the job. The writers of lost copies get the Save again with other hosts, up to three times.

Test: test/regression/limits/confirmed-replica-aborts-cut, the coordinator's `testdata/failed_replica`, and the simulation's `TestHostThatDiesAfterItConfirmedACopyIsReplacedWithinTheCut`.

Cost: One more request to the leader before such a commit. The lost copy is sent only after the last writer has finished. A host that dies within the failure timeout before the commit is still named.

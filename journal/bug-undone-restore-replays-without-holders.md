# undone-restore-replays-without-holders

Found by reading [the fix for undone restores](bug-undone-restore-replays-on-own-output.md) (model-labelled). A job completed under restored managers, on two hosts that were down when the original managers came back. It ran again on its own output, and succeeded.

Cause: only those hosts had the newer record, and nothing made the leader wait for them.

Fix: a host's first report names the lineage of the last managers that it followed. If that is another, the leader starts no job of its records while two hosts are missing that were up at the start of its term, because two hosts have each record. `gang remove-host` ends the wait.

`gang restore --finish` had a similar gap (K8): it recorded the removal of every unknown job, so a job whose record was on hosts that were down lost its data. While a host is down, it now records none. Hosts keep that data for 7 days, and a returning host adds the job.

Tests: `test/regression/operator/undone-restore-replays-without-holders`, `TestJobWaitsForHostsThatMayHaveTheRecordOfAnUndoneRestore`, `TestFinishedRestoreKeepsAJobWhoseRecordIsOnHostsThatAreDown`.

Remains: the wait ends with the leader's term, because hosts then have the original lineage again. Hosts that joined under the restore, or were down before it, are not awaited.

Cost: after an undone restore, two missing hosts stop all earlier jobs until the operator acts. After a restore with a host down, the data of unknown jobs stays for 7 days.

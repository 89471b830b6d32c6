# Two processes of one job held one exclusive lock

Found by an independent test of [claims](claims.md) (model-labelled). One had kept the lock file open while another job's `9>lock` replaced it. An update was lost, and the job succeeded.

Cause: the job had two inodes for the path, and a lock on one did not see those on the other. A descriptor of a superseded published file took no claim at all.

Fix: the locks of all versions that the host has replaced exclude each other, and a superseded file that is open is a lost file.

Test: `test/regression/reports/two-processes-hold-one-exclusive-lock` and `TestLocksOfTwoVersionsOfOnePathExcludeEachOther`.

Cost: if the user removes a lock file that the job holds, the job's lock on the next one waits.

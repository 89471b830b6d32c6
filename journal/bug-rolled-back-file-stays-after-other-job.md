# A rolled-back file stays

Found by an independent test of the clients (model-labelled). Another job's output between the stop and the resume kept a stale restart file in place.

Cause: the other job overwrote the directory's mark, so the search did not enter it. Links, pipes and file systems without extended attributes had no
marks at all.

Fix: a directory also has the time of the last output that could be undone, which all jobs share. Marks that cannot be attributes are in the job's
record.

Test: `test/regression/clients/rolled-back-file-stays-after-other-job`, `TestResumedJobKeepsAnEqualFileOfAnotherJob`.

An attribute for each job would fill the 4 KiB that ext4 has for a directory. `TestOutputFollowsOnlyUnchangedInputLinksToDirectories` expected the
job's own stale link to stay; it now checks the diversion with a link of the user.

Cost: without extended attributes, a job that has not succeeded leaves a `.gang-displaced-*` file.

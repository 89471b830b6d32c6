# A job missed the user's change of a file that it had open for writing

Found by an independent test of live bases (model-labelled). The job read its own old version by name.

Cause: dropping the copy would have sent later writes to an inode without a name. Since then, [lost files](lost-files.md) and the move of descriptors at a lock have given the two mechanisms that this needs.

Fix: if the job has not changed the file since its publication, a lookup compares it with the base. After a change in place, which keeps the job's mark, the descriptors move to the base's file. So they do
for a log that has grown. Otherwise they keep a lost file. A locked or mapped file, and one with several names, stays the job's.

Test: `test/regression/directory/open-published-file-ignores-host-change` and `TestPublishedFileThatIsOpenForWritingFollowsTheBase`.

Cost: an examination of the base for each lookup of such a file.

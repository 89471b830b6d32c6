# git-status-fails-array-tasks

Found by an independent test of users' reports (model-labelled). All tasks but one of an array that ran `git status` in a clean checkout were `FAILED` with a conflict on `.git/index`.

Cause: Files had other inode numbers than on the host, so Git found its index stale and rewrote it in every task.

Fix: Git stores the low 32 bits. A file of a live base now has the host's, and a counter above them. Reporting the host's whole number was rejected: restores open files by number, and the host reuses one at once, while the job may still have the old file open. An index that is stale on the host too is still a conflict, because it also holds staged changes.

Test: `TestBaseFileHasTheLowBitsOfTheHostsInodeNumber` and test/regression/reports/git-status-fails-array-tasks.

Cost: These inode numbers exceed 32 bits. Files that a stored job has looked up already keep their numbers.

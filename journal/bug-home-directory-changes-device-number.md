# home-directory-changes-device-number

Found by an independent test (model-labelled). A Fortran job below a shared `$HOME` replaced its history file after a move or a resume, and exited with 0.

Cause: the job directory's device number is saved as the identity of its mount point. That was left out if the mount point is in another root, because its lookup would be a request to the frozen job directory.
So `st_dev` of every job file changed, and `INQUIRE(OPENED=)` no longer found the open file.

Fix: the agent reads that identity from the mount's source, which needs no request. An older image without it gets [the search of its memory](bug-upgrade-changes-file-identity.md), which finds the number in an open stream of libgfortran.
A job that 2566f39d had suspended kept its history in that way. Other programs in such an image can still see the number change once.

Tests: `test/regression/leads/home-directory-changes-device-number` and `TestJobDirectoryInAnotherRootKeepsItsIdentity`.

Cost: the restore of such an older image reads its memory up to the first match.

What remains, by reading: a host file below a mount point in a root keeps its numbers only while it is open or mapped.

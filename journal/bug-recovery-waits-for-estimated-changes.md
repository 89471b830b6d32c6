# A recovery waited for estimated changes

Found by an independent test of [the account of disk bytes](disk-account.md) (model-labelled), before any release. After the crash of an agent, a job on disks that were 85% full waited forever on the hosts that held its images.

Cause: its changes were guessed as half an image, placement required room for them, and only a cut could lower the guess.

Fix: a job that fits nowhere with the guess needs only the changes that its last cut has stored, and none on the hosts on which it has just run.

Tests: `test/regression/limits/recovery-waits-for-estimated-changes`, `TestGuessedChangesKeepNoJobFromContinuing`.

Cost: if the guess was right, the job finds the disk full, loses an interval, and then waits. [A new job had the same problem](bug-canceled-checkpoint-blocks-large-request.md).

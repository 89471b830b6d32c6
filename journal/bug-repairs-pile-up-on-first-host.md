# Repairs piled up on the first hosts

Found by an independent test of the system's limits (model-labelled). After two crashes, or the loss of a rack, the lost copies went to loaded hosts while spare ones stayed empty. No cut fitted, and the job rolled back again.

Cause: the end of an incarnation cleared the job's counts of copies, and the space check left no room for a host's own next cut.

Fix: counts and bytes derive from the holders and the repairs in progress, also while a job recovers.

Tests: `test/regression/limits/repairs-pile-up-on-first-host`, `TestRepairsAfterTwoCrashesLeaveRoomForWholeImages`.

Cost: see [the account of disk bytes](disk-account.md).

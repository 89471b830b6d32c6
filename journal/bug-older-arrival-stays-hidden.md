# older-arrival-stays-hidden

Found by an independent test of the users' files (model-labelled). A file that was renamed to a name which the job had removed stayed hidden, if it had been written between two versions of the job.

Cause: The whiteout had one range of modification times for all saved versions.

Fix: It has the exact times ([design](handover.md)).

Test: `TestWhiteoutHidesOnlyTheTimesOfSavedVersions`, `TestJoinedTimesKeepEveryInstantAndTheWidestGaps` and test/regression/files/older-arrival-stays-hidden.

Cost: 16 bytes for each saved version of a file, up to 2 KiB.

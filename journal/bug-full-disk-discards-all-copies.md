# full-disk-discards-all-copies

Found by an independent test of the limits (model-labelled). One full replica host made six hosts send 1,290 to 1,400 MiB for 650 MiB of images. It is also the known fault of the runs at full size.

Cause: Any replica's error failed the step, and the abort released the pins of all hosts.

Fix: The writer keeps its image, and the coordinator [replaces that one replica host](replica-replacement.md). The same job sends 714 MiB, and no cut is aborted.

Test: test/regression/limits/full-disk-discards-all-copies, the coordinator's `testdata/failed_replica`, `TestSaveOutlastsFailedReplicaHosts`, and the simulation's `replica_scenarios_test.go`. The original script required an aborted cut as proof of its trigger. It now requires a redirection and no abort, with [a wider bound on the traffic](open-bugs.md#state-of-the-reproducers-of-2566f39d).

Cost: Each report lists the host's unfinished images, at about 20 bytes each.

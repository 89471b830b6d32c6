# coordinator-drain-prevents-rescue

Found by an independent test of administration (model-labelled). A job rolled back if its coordinator's host was drained while another rank's disk hung.

Cause: The handover's cut came first and hung on that disk, so the rescue was never planned.

Fix: That cut fails at the quarantine, and is repeated with a substitute. A rescue now precedes any other step.

Test: test/regression/administration/coordinator-drain-prevents-rescue, and `TestRanksLeaveAFaultyDiskBeforeTheCoordinator`.

Cost: See [faulty-disks](faulty-disks.md).

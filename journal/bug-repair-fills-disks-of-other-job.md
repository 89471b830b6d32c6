# A repair filled the disks of another job

Found by an independent test of the system's limits (model-labelled). The repair of a suspended job's image fitted nowhere, was repeated every second, and failed a running job.

Cause: a lack of space was only a cost in the choice of a host.

Fix: a repair starts only if the room, less the reserve for files, takes it. Otherwise it waits.

Tests: `test/regression/limits/repair-fills-disks-of-other-job`, `TestRepairLeavesTheRoomOfARunningJob`.

Cost: an image keeps one copy while no disk has room. `gang_under_replicated_images` counts it.

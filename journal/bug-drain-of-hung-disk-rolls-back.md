# drain-of-hung-disk-rolls-back

Found by an independent test of administration (model-labelled). A job rolled back if the host with the hung disk was drained before its quarantine.

Cause: The drain's move hung on the disk, and only a new move became a rescue.

Fix: The hung write is abandoned, and the same move goes on with its blocks in memory.

Test: test/regression/administration/drain-of-hung-disk-rolls-back, and `TestImageOfAHungDiskIsReplicatedFromMemory`.

Cost: See [faulty-disks](faulty-disks.md).

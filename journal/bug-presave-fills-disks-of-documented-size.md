# presave-fills-disks-of-documented-size

Found by an independent test of the limits (model-labelled). With no fault, on empty disks of the guide's size, a job committed one full checkpoint and then restarted again and again.

Cause: That of [presave-stays-after-commit](bug-presave-stays-after-commit.md). Even without it, the checkpoint, the presave and the cut need up to three images on each holder at once, where the guide has room for two.

Fix: A host presaves only as much as leaves room for all changed memory, and a cut after a full disk has no presave. [The design](replica-replacement.md#disk-space) has the arithmetic.

Test: test/regression/limits/presave-fills-disks-of-documented-size.

Cost: Without that room, the pause writes the excess over staging memory to the local disk, and is longer.

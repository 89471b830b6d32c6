# hung-disk-hangs-fetch

Found by an independent test of disk faults (model-labelled). A `gang fetch` or `gang logs` that began before a holder's quarantine never ended.

Cause: A read looked at the quarantine only before its system call.

Fix: The read is abandoned 1 s after the quarantine, and continues from the other holder.

Test: test/regression/core/hung-disk-hangs-fetch, and `TestHungReadContinuesFromASource`.

Cost: Each read of the store is copied once more. See [faulty-disks](faulty-disks.md).

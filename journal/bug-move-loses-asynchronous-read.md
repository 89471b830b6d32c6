# move-loses-asynchronous-read

Found by an independent test of memory (model-labelled). A read with `O_DIRECT` through a short-lived Linux AIO context overlapped the start of a pre-copy. The moved rank had the buffer's old bytes, and exited with 0.
A presave gave a wrong checkpoint in the same way.

Cause: a device fills pinned pages without a fault. Between protecting and copying, the tracker froze the process to end such I/O, but a freeze ends only synchronous calls. A context was refused only in the last capture, when it was gone.

Fix: the three users of that freeze (live captures, the follower of a feed, and the collapse of protected chunks) share `waitForTransfers`, which first looks for the ring of a context. If there is one, nothing that was copied counts
as unchanged, so a later capture copies it again.

Tests: `TestCopiesMadeDuringAnAsynchronousReadAreRepeated`, `test/regression/memory/move-loses-asynchronous-read`.

Cost: one reading of `/proc/PID/maps` before each such freeze, while the process runs. A round of a pre-copy that meets a context gains nothing.

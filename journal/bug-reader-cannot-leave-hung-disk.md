# reader-cannot-leave-hung-disk

Found by an independent test of moves (model-labelled). A rank that only read its input could not leave a hung disk, and the job rolled back.

Cause: The cache wrote each downloaded block to the disk before it answered the read.

Fix: That write is abandoned, and the cache is bypassed while the disk is avoided.

Test: test/regression/memory/reader-cannot-leave-hung-disk.

Cost: See [faulty-disks](faulty-disks.md).

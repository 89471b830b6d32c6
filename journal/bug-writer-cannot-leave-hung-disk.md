# writer-cannot-leave-hung-disk

A known limit, which no test showed. A job rolled back if a rank was blocked in a write to a hung disk, or if its files there exceeded the staging memory.

Cause: A rank in a write cannot be frozen. A rescue copied the whole volume into memory.

Fix: The write is abandoned, and its data stays in memory. A large volume moves as changes to its last image.

Test: test/regression/operator/writer-cannot-leave-hung-disk, and `TestFileMatchesAModelThroughStalls`.

Cost: See [faulty-disks](faulty-disks.md).

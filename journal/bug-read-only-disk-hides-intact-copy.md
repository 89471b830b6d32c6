# read-only-disk-hides-intact-copy

Found by an independent test of disk faults (model-labelled). A holder's disk became read-only, and the other holder crashed. The job failed after 12 restarts, although its copy was intact.

Cause: The store opened every file for writing.

Fix: It opens segments and records read-only to read them.

Test: test/regression/core/read-only-disk-hides-intact-copy, and `TestReadOnlyDiskServesItsImages`.

Cost: none.

# restored-product-is-deleted

Found by an independent test of users' files (model-labelled). The user moved a kept copy of a rotated restart file back, and the next transfer deleted it.

Cause: The copy had the job's mark, and only the removals of inputs were recorded as complete.

Fix: The removals of the job's own files are listed explicitly, and the record has a key for each that is complete. See journal/explicit-changes.md.

Test: test/regression/files/restored-product-is-deleted, `TestRestoredProductIsRemovedOnlyOnce`.

Cost: 8 bytes in the record for each removed name.

# appended-product-appears-truncated

Found by an independent test of users' files (model-labelled). A product made with `>>` grew under its final name, and stayed truncated under a tight quota.

Cause: The writer created an empty file, and appended a second copy to it.

Fix: A file that the job has created by appending is staged whole with its record, and renamed into place. It is appended only if the name is taken by then.

Test: test/regression/files/appended-product-appears-truncated, `TestAppendedFilesAppearWholeAndInOrder`.

Cost: none.

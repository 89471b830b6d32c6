# appended-marker-precedes-data

Found by an independent test of users' files (model-labelled). `echo NAME >>ready.list` was published before the product that the job had closed earlier.

Cause: Appends were written while the stream was read, and other files got their names afterwards.

Fix: A tail is staged like any other entry, and appended at its position in the order.

Test: test/regression/files/appended-marker-precedes-data, `TestAppendedFilesAppearWholeAndInOrder`.

Cost: The files that follow an append wait for its lock and its syncs.

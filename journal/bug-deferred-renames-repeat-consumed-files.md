# deferred-renames-repeat-consumed-files

Found by an independent test of users' files (model-labelled). After 200 renames behind a file that was being overwritten, the final output brought back a
consumed product.

Cause: The fix of renamed-open-file-vanishes reported each withheld removal as an unwritten path. Above 4 KiB those became their directory, whose files the
final output repeats.

Fix: Removals have a prefix of their own in that list, and are shortened first. One above the published sequence is not reported.

Test: test/regression/files/deferred-renames-repeat-consumed-files, `TestManyWithheldRemovalsBringBackNoConsumedFile`.

Cost: none.

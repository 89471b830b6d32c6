# published-append-unprotects-output-only-file

Found by an independent test of users' files (model-labelled). A job appended to an existing file of an output-only directory, which was published, and then
overwrote it without a backup.

Cause: The append marked the file as the job's output, although it still had the only copy of the earlier contents.

Fix: In an output-only directory, a file with the record of an append after its beginning is never the job's own version.

Test: test/regression/files/published-append-unprotects-output-only-file.

Cost: none.

# successor-destroys-output-only-file

Found by an independent test of users' files (model-labelled). One job of a chain appended to an existing file of an output-only directory, and the next
replaced it without a backup.

Cause: An inherited file had no protection, also if it still had the earlier contents.

Fix: That of published-append-unprotects-output-only-file, which accepts the record of any job if it is an extended attribute.

Test: test/regression/files/successor-destroys-output-only-file.

Cost: none.

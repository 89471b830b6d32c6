# crash-discards-writes-to-renamed-file

Found by an independent test of the users' files (model-labelled). After a restart, writes to an open file that the user had renamed were discarded.

Cause: The server looked for the file only at its old path, and continued with the saved contents and no name.

Fix: It searches for the file, and the first change gives it a name in any case ([design](lost-files.md)). A renamed file above 32 MiB no longer fails the restart.

Test: `TestFirstWriteToAnOpenFileReachesAPath`, `TestRestartFindsALargeOpenFileThatTheHostHasRenamed` and test/regression/files/crash-discards-writes-to-renamed-file.

Cost: A restart searches up to 100,000 entries if an open file is missing.

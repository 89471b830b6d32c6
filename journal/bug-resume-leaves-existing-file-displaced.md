# resume-leaves-existing-file-displaced

Found by an independent test of users' files (model-labelled). A canceled job's output displaced an existing file of an output-only directory. After the resume,
no file had that name.

Cause: The later transfer removed the job's file, and did not know of the backup.

Fix: The record has the first backup of each path, which gets its name back once the job has no file there. A writer that crashes does not record its backups,
which then keep their names.

Test: test/regression/files/resume-leaves-existing-file-displaced, `TestDisplacedFileReturnsWhenTheJobsIsRolledBack`.

Cost: none.

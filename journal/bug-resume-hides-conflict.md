# resume-hides-conflict

Found by an independent test of users' files (model-labelled). A canceled job's output had a conflict. After `gang resume`, `gang wait` exited with 0.

Cause: The resume cleared the delivery's warnings, which were the only record.

Fix: The output directory's record keeps the first 10 conflicts. Each transfer of an ended job reports them again, unless the user has removed their backups.

Test: test/regression/files/resume-hides-conflict.

Cost: none.

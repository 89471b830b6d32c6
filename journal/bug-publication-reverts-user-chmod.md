# publication-reverts-user-chmod

Found by an independent test of users' files (model-labelled). Each publication applied the job's old `chmod` again, over the user's stricter mode.

Cause: Every listing has all changes of attributes, and each transfer applied them. The mode of a directory that the job had created was set again with each new
file in it.

Fix: The record has a key for each change that is complete. See journal/explicit-changes.md.

Test: test/regression/files/publication-reverts-user-chmod, `TestPublishedModesAreNotSetAgain`.

Cost: 8 bytes in the record for each changed input and created directory.

# renamed-directory-appears-empty

Found by an independent test of users' files (model-labelled). A directory that the job had filled and renamed into place appeared empty, before its files.

Cause: All directories were created first, under their final names.

Fix: A renamed directory is filled under a temporary name, and renamed at its position in the order. An empty one is created at its position. If someone creates
the name meanwhile, the transfer starts again.

Test: test/regression/files/renamed-directory-appears-empty, `TestRenamedAndEmptyDirectoriesAppearInOrder`.

Cost: One more round of syncs for each renamed directory. Beyond 512 in one publication, they appear as before.

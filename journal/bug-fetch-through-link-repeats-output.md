# A fetch through a symbolic link did not count as written

Found by an independent test of the clients (model-labelled). A later `gang wait` wrote the output again, displaced an edit and revived a deleted file.

Cause: the directory was compared with the output directory as text.

Fix: the comparison also accepts the same inode.

Test: `test/regression/clients/fetch-through-link-repeats-output`.

Cost: none.

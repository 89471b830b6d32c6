# A job misses its own append through a hard link that the user has added

Found by an independent test of shared directories (model-labelled). A job reads a file, the user links it, and the job renames that link and appends through the first name. It then reads the link without its append. This is open, also in 2566f39d.

The cause was not traced, and no fix was tried. Probably the rename imports the link as a second inode, because the first had no hard-link key when it was last examined.

Test: the expected failure `test/regression/reports/later-hard-link-misses-append`.

# presave-stays-after-commit

Found by an independent test of the limits (model-labelled). After a cut with a presave, each holder kept 1.2 to 1.5 images until the next commit.

Cause: The presave pinned its images with the generation of the cut, and a commit releases only lower ones.

Fix: A presaved image is provisional (`store/provisional.go`): it has no pin, and ends with the next pin of its lineage, with the commit, or when the disk is full. With 217 MiB presaved of a rank of 400 MiB, each holder now has 425 MiB.

Test: test/regression/limits/presave-stays-after-commit, and `store/provisional_test.go`.

Cost: A replica host whose agent restarts between the presave and the save gets the presaved pages again.

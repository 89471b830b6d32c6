# A converted `flock` shows the version from before another job's update

Found by an independent test of shared directories (model-labelled). Two jobs check a file under a shared lock, convert that, check again and append. The entry is there twice, and both succeed. This is open.

Cause: a shared lock has no claim, so another job can update the file meanwhile, and only a file's first lock moves its descriptors.

Tried: e0602f5f counted the conversion of a file's only `flock` as a first lock. An independent test then showed a silent lost update in a program that does not read again after its conversion, which had been a conflict. So that was undone.

Left to try: move the descriptors, but keep the earlier read in `Tree.lockedReads`. An open for update after the conversion would still count as a new read. Only a claim for shared locks is exact.

Tests: the expected failure `test/regression/reports/upgraded-lock-reads-old-version`, and `converted-flock-loses-update` for the regression.

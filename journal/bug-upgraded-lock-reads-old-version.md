# A converted `flock` showed the version from before another job's update

Found by an independent test of shared directories (model-labelled). Two jobs checked a file under a shared lock, converted that, checked again and appended. The entry was there twice, and both succeeded.

Cause: a shared lock has no claim, so another job can update the file meanwhile, and only a file's first lock moved its descriptors.

Fix: the conversion of a file's only `flock` counts as a first lock. That of an `fcntl` lock does not: it is atomic, so a program need not read again, and moving its descriptor would hide a lost update that is now a conflict.
If such a program only appends, it still misses the other job's entry silently.

Test: `test/regression/reports/upgraded-lock-reads-old-version` and `TestConversionOfAnFlockMovesTheDescriptor`.

Cost: one examination for each conversion.

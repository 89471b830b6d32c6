# A descriptor that preceded another file's lock stayed old (open)

Found by an independent test of the fixes of live bases (model-labelled). A job opened a counter, locked another file, and read the value from before another job's update. It fails with a conflict.

Cause: a lock moves only the descriptors of the locked file, and of the job's own published files.

To move all of them was not built: nothing tells a file that another job has changed in place from an input that was replaced, whose reader must keep it.

Test: `test/regression/reports/unwritten-descriptor-misses-handover`, an expected failure.

# stale-bytecode-fails-array

Found by an independent test of workflows (model-labelled). After an edit of a Python module, all tasks but one of an array that imports it were `FAILED` with a conflict.

Cause: Each task read the stale `__pycache__/*.pyc` and replaced it. A file that two jobs read and replace is a conflict even if the contents are equal, because a counter looks the same.

Fix: PEP 3147 makes these files a cache that Python validates and writes again. So in a live base the last version wins, and a resume needs no original of one. All other files keep the rule.

Test: `TestConcurrentJobsReplaceBytecodeWithoutAConflict`, `TestResumeNeedsNoOriginalOfBytecode` and test/regression/workflows/stale-bytecode-fails-array.

Cost: none.

# A deleted hard link returned with a write through the other name

Found by an independent test of shared directories (model-labelled). The user deleted one of a published file's two names, and the job then appended through the other. Both existed again. A replaced name gave a conflict.

Cause: a lookup compared only its own name with the base, and the write published all names of the job's copy.

Fix: a lookup that keeps the job's copy also compares its other names, if it has at most 64. A write through a descriptor that was open before the removal still brings the name back.

Test: `test/regression/reports/removed-hard-link-returns` and `TestWriteExaminesAllNamesOfAPublishedFile`.

Cost: those examinations, only while the base has fewer links than the job, or in an `--output-only` directory.

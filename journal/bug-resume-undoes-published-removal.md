# resume-undoes-published-removal

**Open.** Found by an independent test of the fixes (model-labelled). After a tolerated failure, a script published only a removal or a directory, and failed later. A plain `gang resume` went back to before the first failure, and undid it.

Cause: the refusal of such a resume depends on the number of published files, which counts no removal and no directory.

Not tried: hosts and clients would have to report both to the leader.

Test: `test/regression/files/resume-undoes-published-removal`, an expected failure.

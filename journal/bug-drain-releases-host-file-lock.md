# drain-releases-host-file-lock

**Open.** Found by an independent test of the core (model-labelled). A job held an exclusive `flock` on a file of a `--mount` directory. A drain of its coordinator's host let a waiting outside program take the lock, and the job succeeded with a mixed result.

Cause: a move refuses such a lock, but a handover is a restart, which releases it and takes it again. So do a suspension and a failure.

Examined on paper: a cut could report the lock, and the leader could refuse the handover. It would then have to learn that the lock is gone without a new cut each second, and a suspension or failure would still release it.

Test: `test/regression/operator/drain-releases-host-file-lock`, an expected failure.

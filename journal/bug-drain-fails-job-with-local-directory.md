# drain-fails-job-with-local-directory

**Open.** Found by an independent test of the core (model-labelled). A job mounted a directory that only its coordinator's host had. A drain of that host failed the job, which stayed resumable.

Cause: a handover checks slots and disk space before it stops the job, but not the mounts. Each refused restore then counts toward the limit of restarts.

Examined on paper: the leader's survey of paths could check the mounts first. But it also quarantines the hosts that lack a common path, watches at most 16 paths, and forgets an uncommon one at once, so a waiting drain would survey all hosts every second.

Test: `test/regression/operator/drain-fails-job-with-local-directory`, an expected failure.

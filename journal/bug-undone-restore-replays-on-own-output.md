# After an undone restore, a completed job ran again on its own output

Found by an independent test of the operator's tools (model-labelled). A job raised a counter in its directory twice, and succeeded.

Cause: the original managers asked for no record of a job that they knew, so they overwrote the hosts' newer one and restarted the job from its old checkpoint.

Fix: a host's first report of a term has the versions of its records. Only other managers can have given it a higher one than the term began with. The leader then asks for that host's records, and starts no job until it has them.
A record replaces its own if it has a later commit, made after a restore that these managers do not know.

Tests: `TestOriginalManagersTakeACommitOfAnUndoneRestore`, `test/regression/operator/undone-restore-replays-on-own-output`.

Cost: none without a restore. If every host with the newer record is down when the original managers start, the job still restarts from its old checkpoint.

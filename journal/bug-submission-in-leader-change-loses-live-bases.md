# A submission during an election lost its live bases

Found by an independent test of Slurm's commands and workflows (model-labelled). The job read stale forcing, wrote to a private home directory and exited with 0.

Cause: the client took "no host answered" for "not shared".

Fix: a question that no host answers voids all results of that check. The client lets the leader refuse the job in a dry run if the hosts are gone, and otherwise lists the hosts and asks again. While the host of a pinned batch job is down, the others answer for it.

Test: `test/regression/workflows/submission-in-leader-change-loses-live-bases`.

Cost: a submission fails by name if no host answers for as long as an upload would wait.

# A restore forgot a confirmed cancellation

Found by an independent test of the operator's tools (model-labelled). A requeued job's canceled run went on after the restore, hidden from `squeue`, and the new run repeated its work.

Cause: the restore discarded the stop request of a job in its grace period.

Fix: the request is copied to the hosts and kept. Once the hosts have returned their records, the job ends as canceled with the output of its last checkpoint, and its reason says so.

Test: `test/regression/operator/restore-revives-canceled-run`.

Cost: none.

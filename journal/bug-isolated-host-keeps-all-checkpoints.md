# An isolated host kept all checkpoints

Found by an independent test of the core (model-labelled). A host that had lost only its link to the managers kept 1,429 MiB after 47 checkpoints, against 37 MiB, until its disk was full and the job rolled back.

Cause: only the leader's directive released earlier checkpoints.

Fix: an agent that has not heard the leader for 2 s asks each job's coordinator host for the job's retention, once a second. A release at the end of each cut would be simpler, but only the leader knows which earlier checkpoints a job keeps, and when hosts have copied its record.

Tests: `test/regression/core/isolated-host-keeps-all-checkpoints`.

Cost: one address for each job in a directive, and one call a second for each job and host while that has no leader.

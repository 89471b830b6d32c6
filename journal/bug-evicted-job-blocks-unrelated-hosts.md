# evicted-job-blocks-unrelated-hosts

Found by an independent test of the operator's tools (model-labelled). While a job with a constraint waited to recover, no MPI job started on any host.

Cause: A blocked recovery stopped the whole queue.

Fix: It closes only the hosts that it can use: see [the rights of a recovery](rights-of-a-recovery.md).

Tests: test/regression/operator/evicted-job-blocks-unrelated-hosts, and `TestBlockedRecoveryKeepsOnlyHostsThatItCanUse`.

Cost: One placement attempt for each shape of queued job, as without a recovery.

# missing-mount-idles-cluster

Found by an independent test of administration (model-labelled). A job that needed every host, one of which lacked its mount, kept the others idle for 10 minutes.

Cause: A recovering job holds its slots for a host that may return, but a mount does not return by itself.

Fix: Such a job holds no slots. It waits, and its reason names the quarantined host. Releasing that host would fail the job, also one with hours of saved work whose host only needs a `mount`.

Tests: test/regression/administration/missing-mount-idles-cluster, and `TestJobThatLacksAMountKeepsNoSlots`.

Cost: Once the mount exists, the job waits for those that have started meanwhile.

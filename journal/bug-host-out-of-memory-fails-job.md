# host-out-of-memory-fails-job

Found while sizing machines for [the full-size job](full-size-job.md). A machine of 12 GiB ran out of memory, and the kernel killed a rank of 7.5 GiB. The job failed with "it exceeded its memory limit of 8.5 GiB".
If the victim is a child whose status the rank ignores, the job succeeded without that child's work.

Cause: A cgroup's `oom_kill` counts kills by any OOM killer. The default staging memory, half of the reserved 9 GiB, also did not fit beside it.

Fix: A kill in a slot that never met its own limit (`oom` in cgroup v2; in v1, more events of `memory.oom_control` than its parent) is the host's fault. It restarts the job, and no cut saves the VM. The default staging memory leaves an eighth of the machine.

The first fix used `memory.failcnt` in v1, so page cache that once met the slot's limit made a later kill count as the rank's own. That remains only on a kernel without those events. They cost two descriptors for each slot.

Tests: `TestKillAboveASlotThatPageCacheHasFilledIsNotItsOwn`, test/regression/checkpoints/host-out-of-memory-fails-job/check.

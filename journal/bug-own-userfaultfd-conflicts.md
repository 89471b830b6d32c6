# own-userfaultfd-conflicts

Found while listing [the ways in which a page can change unseen](unseen-writes.md). After two checkpoints, a rank's `UFFDIO_REGISTER` on its own array failed with `EBUSY`. A rank that called `PAGEMAP_SCAN` with
`PM_SCAN_WP_MATCHING`, which has no effect on a host without a registration, came back from a restart with an old value and exited with 0.

Cause: a mapping has one userfaultfd and a page one protection bit, and the tracker took both for its own.

Fix: the seccomp filter reports `userfaultfd` and `PAGEMAP_SCAN`, and the agent ends the VM's dirty tracking before the call runs. Refusing the calls was rejected, because a program that closes its descriptor between checkpoints works.

Test: `test/regression/memory/own-userfaultfd-conflicts`.

Cost: until its next restart or move, each checkpoint of such a VM copies all its memory, and that move sends it in the blackout.

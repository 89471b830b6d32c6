# The task that created a queue of directories took them without claims

See [the same bug for files](bug-own-queue-item-has-no-claim.md).

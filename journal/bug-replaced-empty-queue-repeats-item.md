# replaced-empty-queue-repeats-item

Found by an independent test of the fixes of locks (model-labelled), in four forms. A job emptied a file, closed it, and opened it again for its next lock. Another job then got the old contents, and the first job's lock dropped the change.
Three forms were silent, where 2566f39d reported a conflict: `sed -i` under the lock, `: >file` without a lock, and a restart between a truncation and its close. The fourth, a truncation under a separate lock file, was a conflict already.

Cause: publications leave out an empty closed version while its file is open again, because ROMIO creates files so. A first lock then treated that version as a mere creation, and moved the descriptors to the other job's.

Fix, in part: a lock keeps such a version if it has emptied or replaced a file, so each form **ends as a conflict that keeps both versions**. An empty version that was published before the open is no longer provisional, also after a restart.
Publishing every such version was not tried: it changes when `9>lock` and `: >file; program >file` reach the host. By reading, `rm; touch` is still silent.

Tests: `TestLockKeepsAnEmptyVersionThatIsNotPublished`. `test/regression/reports/replaced-empty-queue-repeats-item` and `lock-drops-closed-truncation` are expected failures that require the conflict. The scripts of the other two forms race, and were not adopted.

Cost: none measured.

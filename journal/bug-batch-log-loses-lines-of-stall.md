# batch-log-loses-lines-of-stall

Found by an independent test of recovery (model-labelled), as a regression of [faulty-disks](faulty-disks.md). After an agent's restart, a batch job's log lacked the lines that it had printed during an earlier stall of the disk.

Cause: They were in memory, and only a further write would have taken them to the recovered disk.

Fix: The log tries that once a second, and when it is closed.

Test: test/regression/core/batch-log-loses-lines-of-stall, and `TestRecoveredDiskGetsTheFileWithoutAnotherWrite`.

Cost: None on a sound disk. If the agent dies during the stall, those lines are still lost.

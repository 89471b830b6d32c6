# Several tasks in a slot hid a straggler

Found by an independent test of noise remedies and goodput (model-labelled). `mpirun -n 4` in one slot of 4 CPUs stayed at half speed.

Cause: there were two. The tasks wrote their PIDs and totals to the same counters, and each change of the PID erased the rank's history. With that fixed, the slot was named and re-pinned, and was back on the noisy core within a second. The host divides a slot's noise among its CPUs and averages it over 0.7 s, so the core had never counted as noisy, and returned to the reserved zone. That could happen to any rank with several CPUs, while the event still reported the re-pin.

Fix: each MPI process claims one of 64 sets of counters in the timing file. The agent reports the first task's calls, and the times of the task that waits least. The stall detector and the pacer see all tasks. A core that a rank has left stays away for 10 s, whatever the average says.

Test: `test/regression/noise/tasks-in-one-slot-hide-straggler`, its recording, `TestTasksInOneSlotHaveTheirOwnCounters`, `TestCountersOfAnEndedTaskAreClaimedAgain` and `TestExchangeMovesAllProcessesAndIsUndone`.

Cost: the timing file has 40 KiB instead of 4, an MPI call makes two more comparisons, and the agent reads each task's threads. Its first page keeps its layout, so the library in an older checkpoint still works, with one set of counters.

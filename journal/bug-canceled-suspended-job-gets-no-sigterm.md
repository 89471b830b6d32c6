# canceled-suspended-job-gets-no-sigterm

Known from reading. A job that is canceled during or after its preemption or suspension gets no `SIGTERM`. It is **partly fixed**.

Cause: a stop request that reached the leader just before the commit of a cut that ends the incarnation ended the job at that commit. One that comes later finds no ranks.

Fix: in the first case the job restarts from that cut and is stopped again, as after a fault in its grace period. That also covers a time limit, and the cut of a drain.
With the manager paused to force the race, 3 of 20 cancellations lost their `SIGTERM` in this way before. Afterwards 2 of 20 took the new path, and both got it.

The second case was not built. The same restart would need the slots that the preempting job has, so it would nearly always delay the cancellation by 30 s and deliver nothing. The job keeps its checkpoint for `gang resume`.

Tests: `TestCancellationDuringTheCommitOfASuspensionRestartsTheRanksForSIGTERM`, and the expected failure `test/regression/leads/canceled-suspended-job-gets-no-sigterm`.

Cost: in that race, the preempting job also waits for a restore and the grace period. A job that finds no hosts ends 30 s later.

# crossed-fences-hang

Known from reading the code. Two ranks that started overlapping `PMIx_Fence_nb` calls in opposite orders hung.

Cause: a fence occupied the process's one PMI socket until it completed, so the fences ran in the order of the calls.

Fix: the agent stays in a barrier on the rank's behalf, and answers a poll after at most 250 ms. Fences of different ranks take turns on the socket. A rank publishes its values before it enters, in a barrier of its own,
because a barrier that completed late would otherwise have replaced them with older ones. A rank from an older checkpoint still uses the blocking command.

Test: `test/regression/runtime/crossed-fences-hang`.

Cost: one more request to the coordinator's host for each fence that follows a put, and four local requests a second while a rank waits in one.

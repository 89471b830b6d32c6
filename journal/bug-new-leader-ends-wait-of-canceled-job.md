# A new leader ended the wait of a canceled job at once

A lead from an independent test of the core (model-labelled), seen twice. A job that was stopped while it waited for a silent host and for slots lost its work at risk when the leader changed.

Cause: the further eviction timeout that such a job gets was only in the leader's memory.

Fix: a job that has a stop request when a term begins may wait until that term has lasted one eviction timeout. The 9 minutes still bound the whole wait.

Test: `TestNewLeaderLetsACanceledJobWaitForItsOutage`.

Cost: after a change of leader, such a job whose host is really lost ends up to a minute later.

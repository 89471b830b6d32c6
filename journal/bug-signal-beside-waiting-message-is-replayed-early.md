# signal-beside-waiting-message-is-replayed-early

Found by an independent test of the core (model-labelled). A program computed on while its outbound message waited for a slow save. After a crash, a signal was replayed before its handler existed, and killed the job.

Cause: a regression of [an earlier fix](bug-call-wait-in-replay-advances-warning.md). The job's progress omitted every such wait, so the signal's running time lacked what the ranks had computed meanwhile.

Fix: nothing tells whether the ranks compute during a wait, so each side takes the bound that makes the signal late. A wait counts toward the progress, except while a signal awaits its replay.

Tests: `TestDelayedCallCountsTowardTheTimeOfALaterSignal`, `test/regression/workflows/signal-beside-waiting-message-is-replayed-early`.

Cost: a replayed signal can be [late by the waits](bug-signal-after-blocked-call-is-replayed-late.md). One that is sent after a replay with such a wait can still be early in a second replay from the same checkpoint.

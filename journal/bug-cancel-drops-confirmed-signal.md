# cancel-drops-confirmed-signal

Found by an independent test of the core (model-labelled). A job was canceled during a replay, before two confirmed signals were due. Its output lacked their effects, and nothing said so.

Cause: only ranks that exit by themselves raised `signal_missed`. The leader also took the events of two equal signals for one.

Fix: a requested stop raises it too. **The signals are still not delivered before `SIGTERM`**; they stay in the record for `gang resume`.
Making them due at the stop was rejected on paper: the replay may have no handler yet, so they could kill the ranks before the stop's checkpoint, or in their grace period.

Tests: `TestStopReportsTheSignalsThatTheReplayHasNotReached`, `test/regression/core/cancel-drops-confirmed-signal`.

Cost: none.

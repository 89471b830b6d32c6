# closed-stream-stalls-after-outage

Found by an independent test of the core (model-labelled). The last bytes of a socket that was closed as an outage of 29 s began arrived 24 s after the link's return. A stream whose window was full stalled in the same way.

Cause: the limit of TCP's timer needs a descriptor, and covers only retransmissions.

Fix: [the agent restarts both timers with packets of its own](stalled-streams.md).

Tests: `test/regression/core/closed-stream-stalls-after-outage` and `full-window-stalls-after-outage`, `TestBackoffIsReversedWithoutTheOption`, `TestPeerAnswersWindowProbe`.

# A reset after a close truncated a stream

Found by an independent test of the runtime (model-labelled). The reader got 126,976 of 500,000 bytes, and a checkpoint committed that.

Cause: a close by the guest explained any end of the connection. The agent does not see `close`, so it had no counters of the orphaned socket.

Fix: each agent subscribes to the reports of sock_diag on destroyed TCP sockets. A socket that ended with unacknowledged bytes is named in the probes, which also run at each cut and exit.
The job restarts if the reader lacks bytes, had not closed first, and wrote nothing that the sender had not read; the other resets are those of ordinary TCP. This covers the unsent bytes of a closed socket that Linux discards when its reader reads nothing for minutes, and a reset after the sender's `shutdown` once it has closed.
Not found: a reset whose reader had shut down its own direction and has closed before the next probe, or whose report is lost because over 10,000 sockets of the host end within a second.

Test: `test/regression/runtime/reset-after-close`. `TestResetAfterCloseFailsJob` and `TestResetThatGuestCausesAfterCloseIsNotStreamFailure`. `SO_LINGER` cannot stand in for the reset, because it clears the counters.

Cost: one netlink message for each TCP socket that the host destroys while a job has streams; up to 200 ms in a probe that waits for one; new fields in the probe.

# call-wait-in-replay-advances-warning

Found by an independent test of the runtime (model-labelled). In a replay, a script's `scontrol` waited 35 s for the leader. The repeated warning of `--signal` came in that wait, before its handler, and killed the job.

Cause: a replayed signal is due by the job's progress, which counted [such waits](bug-manager-outage-uses-up-grace-period.md).

Fix: the progress omits what the job's clock omits. Timing only the warning by that clock was tried first, and left the signals of `gang signal` early.

Tests: `TestDelayedCallDoesNotAdvanceAReplayedSignal`, `test/regression/workflows/call-wait-in-replay-advances-warning`.

Cost: the progress also omits what ranks compute during such a wait.

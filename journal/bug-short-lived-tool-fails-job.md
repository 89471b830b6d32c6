# short-lived-tool-fails-job

Known from the full-size runs and from reading the code. A tool with inotify, a seccomp filter or a tracer that ran during a cut failed the job, although the hold was minutes away.

Cause: each rank counted failed attempts, and some kinds of state were fatal at the first.

Fix: [the cut is repeated until the hold, and the job then replays once with earlier cuts](unsavable-state.md).

Tests: `TestUnsavableStateDelaysCutsUntilTheHold`, `test/regression/programs/short-lived-tool-fails-job` and `tool-before-hold-fails-job`.

Cost: state that never ends fails the job later.

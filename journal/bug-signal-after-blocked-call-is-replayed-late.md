# signal-after-blocked-call-is-replayed-late

**Open.** Found by an independent test of the fixes (model-labelled). A script waited 20 s in `squeue` for the managers, and then got a signal. Its replay did not wait, got the signal 20 s late, and had no handler by then.

Cause: [the fix for a program that computes beside its wait](bug-signal-beside-waiting-message-is-replayed-early.md) counts such a wait again, as 2566f39d does. f3c16c23 passes this script, and fails that one.

That fix stays, because it is in no case worse than the release. An exact rule would have to know whether the program is blocked.

Test: `test/regression/files/signal-after-blocked-call-is-replayed-late`, an expected failure. It has had only four runs, and CI does not run it.

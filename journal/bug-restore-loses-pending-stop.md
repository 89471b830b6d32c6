# A restore lost a pending `SIGSTOP`

Found by one failure of `TestSignalsInterruptOnlyCallsThatWait/static`, which did not repeat in 10 runs. A parent waited forever for its child to stop.
A program that stops and continues its child without a pause hung within 2 to 4 restarts in 4 of 4 runs, and also with 2566f39d.

Cause: no mask blocks `SIGSTOP`, so the first injected call of a capture takes it from the queue. The tracer sent it again when the process resumed, but the checkpoint lacked it.

Fix: the checkpoint records it, and a restore sends it. That of a main process is still left out, because its sender is outside the VM and would not continue a restored copy.

Test: `test/regression/programs/restore-loses-pending-stop`.

Cost: none.

# An outage killed a task's output filter

Found by an independent test of the core (model-labelled). An outage of 2 s as a task exited killed its `tee`. The job succeeded without its last line.

Cause: the slot's server gave the remaining processes 1 s of the guest's monotonic clock, which runs while they are frozen or wait for the job directory.

Fix: the timeouts of servers, launchers and the VM's init use [the clock of running time](one-clock-of-running-time.md), which omits both.

Test: `test/regression/core/outage-kills-output-filter`, and the tests of `internal/base/runclock`.

Cost: a remaining process is killed up to 0.3 s later.

# crash-in-grace-period-loses-output

Found by the simulation, and documented as a limit. After a host's crash in the grace period, the output lacked the restart file written on SIGTERM.

Cause: Any failure ended a job with a stop request.

Fix: If the cut before the stop has committed, the job restarts from it once, and gets SIGTERM as soon as it runs. It waits 30 s for hosts.
The output is still that of the checkpoint after a second fault, or if no second host takes it in time, because a cancellation must end.

Tests: test/regression/campaign/crash-in-grace-period-loses-output/check, and three scenarios in test/simulation/resume_test.go. They replace one that required the loss
after a single crash; its assertion now applies after two crashes, and without hosts.

Cost: such a cancellation takes a restart and a second grace period longer. Job records have two new optional fields.

The stop is now repeated after further faults too: see [recorded-endings.md](recorded-endings.md).

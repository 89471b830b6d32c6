# launch-waits-for-no-host

Listed among the known bugs, from the journal (model-labelled). Two of nine launches on 1,000 machines restarted after 3 s of silence.

Cause: The coordinator restarted a launch by itself, on the assumption that it loses nothing. A wide launch takes 20 s.

Fix: That second path is deleted. A launch waits like a restore, for as long as it has taken plus the failure timeout. On real processes, with a timeout of 6 s, a pause of 8 s that began 4.5 s into a launch restarted it in 2 of 2 runs before, and in none of 2 after.

Still open: a host that is too overloaded to report looks like one that is cut off, so a job with little work at risk leaves it after the failure timeout. Answered pings would tell them apart, but the same starved process answers those. The first seconds of a launch gain nothing either.

Tests: `TestLaunchWaitsForASilentHostAsLongAsItHasTaken` and the coordinator's scenario `liveness`. The simulation's waits show the open case.

Cost: A launch on a host that has lost power takes up to twice as long to start over.

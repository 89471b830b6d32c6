# A step from before the upgrade lost its grace period

Found by an independent test of the fixes (model-labelled). After one task had exited at `SIGTERM`, the launcher killed the other within 0.5 s, before it had written its restart file.

Cause: a regression of [the new route of signals](signals-in-job-scripts.md). The agent sent launchers a notice in place of the signal, and a launcher restored from 2566f39d ignores that.

Fix: each new server has the argument `--notices`. In a job whose servers lack it, the agent signals the launchers and the script's other processes, and no task, so each task still gets the signal once, from its launcher.
The launcher itself cannot decide this: its tasks are on other hosts, whose agents would signal them as well. The servers of a job are all of one release.

Test: `test/regression/workflows/upgraded-step-loses-grace-period`. It needs the earlier binary, so there is no Go test.

Cost: such a job's tasks keep the faults of the old route until it ends.

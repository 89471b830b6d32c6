# Signals in job scripts

The agent of slot 0 signaled the script's process group, and launchers passed eight signals on to the first process group of each task. Three reproducers broke that: a stream bunches signals in an outage,
a background launcher ignores `SIGINT`, and `timeout` and `setsid` leave the group.

| Option | Verdict |
|---|---|
| Keep the route, and add pacing, ignored signals and the other groups | Agent and server must divide a slot's processes between them. Once a task's first process has exited, the agent cannot tell its session from a daemon's |
| Signal every process, as Slurm does | A task gets the signal from its agent and from its launcher, and a model below `timeout` up to three times |
| **Signal every process but those that would repeat it** | Each signal is in the image of the process that got it, and no stream is involved |

A launcher must still learn of the signal: it exits if it waits for slots, and after `SIGTERM` it gives the other tasks 30 s instead of 0.5 s. Go does not show a signal's sender, so the agent sends
a real-time signal that stands for the original. A launcher that was restored from an earlier release ignores it, so [such a job keeps the old route](bug-upgraded-step-loses-grace-period.md).

A launcher that has started no task yet [exits instead](bug-starting-step-misses-signal.md). `timeout` is recognized by the name of its executable. Any other wrapper that forwards a signal doubles it, as under Slurm.

The ranks of a job without `--once` keep the rule of `mpirun`: only their process groups get the signal.

# killed-agent-stays-in-state-d

A known limit, which no test showed. A killed agent that was waiting for one of its own job directories never exited, so its supervisor did not restart it.

Cause: The kernel aborts a FUSE connection only after the last thread of its server has exited. Only the next agent on the data directory aborted it.

Fix: Each agent has a child, `gang-exit-watcher`, which checks once a second whether the agent is exiting, and then aborts its connections.

Test: `TestExitWatcherReleasesKilledNodeThatWaitsForItsOwnMount`. No script makes a real agent wait for its own mount at the moment of a kill.

Cost: One idle process on each host.

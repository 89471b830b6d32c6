# Stopping an agent without losing work

## Problem

SIGTERM killed the host's VMs at once, so a reboot or `systemctl restart` rolled back each of its jobs: 42 s lost with 41 s at risk.

## Options

| Option | Verdict |
|---|---|
| The agent drains its host | A drain is stored, so the host would return drained. It also waits without limit for room, batch jobs and repairs |
| The agent asks its coordinators for cuts | It needs no new state in the leader, but always restarts the job, and new ranks could arrive meanwhile |
| A flag in the heartbeat, and the leader evacuates | Chosen. It ends with the agent, survives a failover, and reuses the steps of a drain |

The same restart now costs 0.3 s. Where ranks cannot move, the job restarts from a fresh cut whether or not it fits, since waiting for the host loses nothing. With SIGTERM to all six agents
at once, all had stopped after 6.2 s, and the job continued with no rollback.

## What failed

The leader first permitted the stop by the host's last reported load, as it completes a drain. The simulation found a rank that arrived and left between two heartbeats: the source stopped
in the middle of the switchover, and the job rolled back. The agent now checks its own slots.

The leader also gave up a job after four failed attempts. Six seconds of TCP resets used them up in 3.6 s, and the job rolled back, so the attempts must now span a minute.

Ordering the agent's unit after the manager's would keep a leader up during a machine's shutdown. It was dropped, because a starting manager may wait for hosts.

SIGINT keeps the old behavior. `gang down` stops the managers first, and would otherwise wait 8 s for a leader.

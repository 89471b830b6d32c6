# first-plan-uses-writers-rack

Found by reading (K9). A cut's plan put a second copy in its writer's rack although another rack had room, so the failure of one rack lost the checkpoint. It is **partly fixed**.

Cause: two things outweighed the rack: a host that had been slow within the hour, and the room that a host keeps for the ranks of its free slots and for later changes.

| Order | Failed seeds in the simulation's two scenarios with limited disks |
|---|---|
| As before | 0 of 1,200 |
| Another rack wins if it takes the next cut | 25 of 800 |
| Another rack wins if it takes the copy and its later changes | 2 of 1,200 |
| Another rack wins only over a slow host (chosen) | 0 of 1,200 |

Most failed seeds made no commit within six intervals after a host's loss. Their traces were not read; the likely cause is that copies had taken the room of the spare host.

Fix: if the best host is in the writer's rack, a slow host of another rack replaces it. Choices among other racks are as before. Repairs use the same rule.

Tests: `TestPlanPrefersASlowHostToTheWritersRack`. What remains is the expected failure `test/regression/limits/copies-stay-in-rack-for-free-slots`.

Cost: saves wait for a slow host if no other rack has a faster one with room. A cluster of one rack scans its hosts once more for each choice.

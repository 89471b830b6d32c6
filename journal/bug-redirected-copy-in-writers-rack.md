# redirected-copy-in-writers-rack

Found by reading. A slow or failed replica host could be replaced by one in the writer's rack, so that one rack held both copies.

Cause: The choice ranked speed and the room for later cuts above the rack.

Fix: Other racks are tried first. A copy that is merely slow never moves into its writer's rack.

Test: `TestRedirectedCopyStaysOutOfItsWritersRack`.

Cost: A save waits for a slow host if no other rack has a faster one. For a cut's first plan, see [first-plan-uses-writers-rack](bug-first-plan-uses-writers-rack.md).

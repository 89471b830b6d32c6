# A small rack got all second copies

Found by an independent test of the system's limits (model-labelled). With one host in a rack of its own, every cut filled that host's disk.

Cause: each copy was compared alone with the free space, and another rack outweighed any number of copies.

Fix: each choice lowers the host's room, and room outweighs the rack.

Tests: `test/regression/limits/small-rack-gets-all-copies`, `TestSmallRackGetsOnlyTheCopiesThatFit`.

Cost: the other copies stay in their own rack.

# aio-limit-hides-reset

Known from the documented limits (K73). Once `fs.aio-max-nr` had no room for a context of 512 requests, new streams were not monitored, and a reset could be reported as a program failure.

Cause: the agent asked for only that size.

Fix: it then asks for a context of one request. Linux counts only that one, but allocates a ring of at least 127 events. The usual size is now 500, so the agents' own contexts leave 36 of the default limit.
The bug remains if nothing at all is left of the limit. Restarting in doubt would restart a failing program until its restarts are used up, and refusing the stream would fail a job that works.

Test: `TestPollerGrowsBeyondTheAIOLimit` asks for more than the limit, which Linux refuses in the same way. No job ran on a machine whose limit was used up, because the limit is machine-wide.

Cost: beyond the limit, a collection makes one more system call for each small context.

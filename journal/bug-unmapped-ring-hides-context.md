# unmapped-ring-hides-context

Found while listing [the ways in which a page can change unseen](unseen-writes.md). A process that had unmapped the ring of its AIO context was saved, although a read of that context could still change its memory.

Cause: the ring is all that `/proc` shows of a context.

Fix: the agent sees `io_setup` and `io_destroy`, and counts the contexts of each address space. Ending the dirty tracking at `io_setup` was rejected: one short-lived tool would have made every later checkpoint of its VM a full one.

Test: `test/regression/memory/unmapped-ring-hides-context`. It shows the refusal, not a wrong byte.

Cost: a notification for each of the two calls, and a ptrace stop for the first.

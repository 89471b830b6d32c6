# starting-step-misses-signal

Known from reading the code. A signal that came after a launcher had its slots, and before it started the tasks, reached none of them. After `SIGTERM` they ran for 30 s.

Cause: the agents signal the processes that exist, and the launcher takes its notice for proof that the tasks have the signal. It opens files and connects to every slot in between, which an outage can prolong.

Fix: it looks for notices once more before it starts any task, and exits as it does while it waits for slots. A task that has just started has no handler, so it would have died too.

Not fixed: a task whose start is on its way to its slot at that moment. Its server cannot tell whether the agent's list had it, and a second signal would be worse than none for a task with a handler.

Test: `test/regression/workflows/starting-step-misses-signal`.

Cost: none.

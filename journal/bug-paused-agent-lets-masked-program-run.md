# A program that blocks all signals ran on while its agent was paused

Known from [the shared tracer's design](shared-tracer.md). The restart then lost the wait for the eviction instead of one interval.

Cause: the watchdog cannot attach to a thread that the agent supervises. It sent a signal that the thread ignores, and such a program has none unblocked.

Fix: it sends `SIGSTOP` with a mark in its `siginfo_t`. The thread waits for its tracer, which discards the signal wherever it can meet it: at a signal stop, in an injection and in a capture.
The danger had been a `SIGSTOP` that outlives the tracer's attachment, so it is sent only while the tracer's thread is itself stopped. Such a program still runs on if its agent is merely starved,
or frozen by a cgroup, or if it has `SIGCONT` pending, which `SIGSTOP` would discard.

Two extensions were examined and not built. A cgroup that freezes the agent freezes the watchdog too. For a starved agent, both sides would have to check for a leftover stop after each detachment, and undo it with `SIGCONT`.
A program that blocks all signals would find that pending, and a user's own `SIGSTOP` at that moment would be lost. That trades lost time for a changed result. No test starves an agent.

Test: `paused-agent-lets-masked-program-run` and `masked-program-continues-after-paused-agent` in `test/regression/leads`. The first lost 4.8 s at an interval of 5 s and a failure timeout of 60 s.

Cost: none.

# stopping-agent-waits-for-steps

Found by an independent test of the recent changes (model-labelled). The move of a rank of 420 MiB with steps of 10 s took 31 s, to shorten a blackout of 0.4 s.
After SIGTERM it outlasted the agent's `--stop-timeout`, and the job rolled back. `gang suspend` waited as long behind a presave.

Cause: 9e6b0bb2 measured the waits for a sweep [in steps](sweep-windows.md), and compared them neither with their gain nor with what else was waiting.

Fix: A wait for a sweep lasts at most 8 times the transfer that it can save, and nothing urgent waits for it.

- A move takes that transfer from its probe. A cut assumes 128 MiB/s, and may always wait 2 s. A wait ends at once if 1.5 steps exceed its timeout.
  So 3 GB get 179 s in a cut, and 176 s in a move at 130 MiB/s, against a sweep of 18 to 25 s. The earlier limits still apply.
- The leader marks a move off a stopping or evicting host, or a faulty disk, as urgent. It has no round that follows the writes.
- A queued cut that ends the incarnation aborts a presave or prestaging, as a cancellation already did.

| One run each | Before | After |
|---|---|---|
| The agent's stop, 420 MiB, steps of 10 s | Timeout at 20 s, and a rollback | 1 s |
| `gang migrate` of that rank | 31 s | 1 s |
| `gang suspend` during a presave, 800 MiB, steps of 8 s | 34 s | 5 s, for two saves |

Test: test/regression/operator/stopping-agent-waits-for-steps, `TestWaitForASweepIsBoundedByItsGain`, `TestObservationOfLittleMemoryDoesNotWaitForSlowSteps`, `TestOnlyMovesWithATimeoutAreUrgent`, and the coordinator's scenario `urgency`.

Cost: An urgent move sends all changing memory in its blackout: 22 s for 3 GB at 130 MiB/s, by calculation. On a link above about 1 GB/s, another move of such a rank follows only a part of its sweep.
A suspension may have to save again what an aborted presave had sent.

What remains: A move that is already following when its source gets SIGTERM is not cut short. It ends within its timeout above.

A sweep of 17 s is still followed to its end. In one run of `bench/pause/run` with 2,200 MiB, half of them changing, two cuts paused for 62 and 25 ms, and each stored 1.02 times its changes.

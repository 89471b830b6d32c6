# clone-evicts-paused-original

Found by an independent test of the operator's tools (model-labelled). An agent on a cloned disk that connected while the original was silent restarted the host's jobs.

Cause: After 1.5 s of silence, or between two leaders, any new agent counted as proof that the previous one had died.

Fix: Only one at the same address does. One at another address waits until the old address refuses connections, the host has no jobs or is down, or the eviction timeout has passed. Without that last bound, a host that was readdressed would wait nine minutes for a job that waits for its slots.

Tests: test/regression/operator/clone-evicts-paused-original, `TestAgentAtAnotherAddressWaitsForTheSilentOriginal` and `TestAgentAtAnotherAddressReplacesADeadOne`.

Cost: A host that loses power and returns with a new address joins up to a minute after it fell silent. A clone that advertises the original's address still wins against a silent original.

# presave-sends-swept-memory

Found by an independent test of the limits (model-labelled). A checkpoint with a presave stored 1.2 to 1.5 times the memory of a rank that needs 8 s for one sweep over it.

Cause: The presave took every chunk for stable that had not changed for 2.1 s. The cut stored such chunks a second time.

Fix: The observation between the two scans lasts until the set of changed chunks stops growing (`memory/observer.go`). See [time windows in steps](sweep-windows.md).

Test: test/regression/limits/presave-sends-swept-memory, and `TestObservationLastsForOneSweepAtAnyStepTime`. The script bounds the presaved bytes, which were 323 MiB before the fix and are 103 now, of 100 stable ones.
It passed 20 of 20 runs, five at once on four CPUs.

Cost: A presave sends its first byte one sweep later.

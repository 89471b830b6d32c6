# A consumer missed items that were appended under its lock

Found by an independent test of the fixes (model-labelled). It emptied the queue, and failed with a conflict.

Cause: that of [locked-append-repeats-header](bug-locked-append-repeats-header.md).

Fix: the same.

Test: `test/regression/reports/locked-queue-loses-appended-items`.

Cost: the same.

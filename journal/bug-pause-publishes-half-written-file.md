# A suspension published a half-written file

Found by an independent test of the core (model-labelled). A suspension of 31 s while a file was being overwritten published it half written, with its marker.

Cause: the wait of 30 s was the difference between the wall times of two cuts.

Fix: it is the difference between their readings of [the clock of running time](one-clock-of-running-time.md). A wait that an earlier release has recorded begins again.

Test: `test/regression/core/pause-publishes-half-written-file`, and `TestOpenFileIsPublishedOnlyFromALateCut`.

Cost: none.

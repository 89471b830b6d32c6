# `gang events --follow` missed the events after a restore

Found by an independent test of the operator's tools (model-labelled). It was silent until the sequence had reached its old value.

Cause: a restore continued the backup's sequences.

Fix: it skips sequences, as it does job numbers.

Test: `test/regression/operator/event-follower-misses-events-after-restore`.

Cost: none.

# A restored job repeated its last publication

Found by an independent test of the operator's tools (model-labelled). A consumed file returned, an appended line was doubled, and the job read its own copy instead of a correction.

Cause: a publication did not advance the version of the job's record, so the hosts' copies lacked it.

Fix: it does. The writer also [recognizes a publication that it has applied](interrupted-publications.md).

Test: `test/regression/administration/restore-repeats-last-publication`.

Cost: one more copy of the record for each publication.

# A fetch to another directory hid an output from its successor

Found by an independent test of the clients (model-labelled). The successor read the live file from before its predecessor. An independent test of the operator's tools found the same.

Cause: as in [fetch-elsewhere-releases-afterok](bug-fetch-elsewhere-releases-afterok.md).

Fix: the same.

Test: `test/regression/clients/fetched-copy-makes-successor-stale`.

Cost: none.

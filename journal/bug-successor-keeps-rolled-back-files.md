# A successor kept the files of a rolled-back run

Found by an independent test of the clients (model-labelled). The successor was submitted after a resume, and saw what the predecessor had written as it stopped.

Cause: only live bases had a record of a rolled-back output.

Fix: each resume adds that output to the [former outputs](former-outputs.md), with the inputs that it had removed.

Test: `test/regression/clients/successor-keeps-rolled-back-files` and `TestOverlayUndoesARolledBackOutputInTheUpload`.

Cost: every resume reads the tree of that output.

# A successor kept a mode that its predecessor had undone

Found by an independent test of the fixes (model-labelled). It was uploaded while the temporary mode was published.

Cause: a mode that equals the input's is no change.

Fix: the [former outputs](former-outputs.md) include the earlier modes of inputs.

Test: `test/regression/clients/successor-keeps-published-mode` and `TestOverlayUndoesWhatAnEarlierTransferLeftInTheUpload`.

Cost: an entry in that list for each `chmod` of an input.

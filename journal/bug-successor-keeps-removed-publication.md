# A successor kept a product that its predecessor had withdrawn

Found by an independent test of the clients (model-labelled). The successor was submitted while the product was published, and saw it beside the final one.

Cause: the overlay was the difference between the predecessor's input and its end, which lacks a file that came and went.

Fix: the tree lists its [former outputs](former-outputs.md), and the overlay undoes each that the upload has.

Test: `test/regression/clients/successor-keeps-removed-publication` and `TestOverlayUndoesWhatAnEarlierTransferLeftInTheUpload`.

Cost: a path and a time in the tree for each saved file that the job removes.

# A successor missed the user's edits of a written output

Found by an independent test of the fixes (model-labelled). The output directory was inside the input.

Cause: the overlay filled that directory even if the output had been written before the upload.

Fix: it does not if the predecessor had ended before the submission, and its output is written.

Test: `test/regression/clients/successor-ignores-edited-output-directory`.

Cost: none.

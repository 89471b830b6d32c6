# A rotated log got all its old lines again

Found by an independent test of shared directories (model-labelled). The user renamed a published file that the job had open for appending, and the job published another file before its next append.
The new file then began with all lines of the renamed one, and the job succeeded. 54c180b9 passed.

Cause: the job had handed the path back, so the listing lacked it, and the transfer dropped its tail record. A missing file without that record counts as one that a transfer has removed, and gets the job's whole copy.
The same happened without an open descriptor, after someone else's append.

Fix: the record stays for a superseded path, unless the listing replaces or removes it. A path that the job had removed earlier in the same run may still lose it.

Test: `test/regression/reports/rotated-log-repeats-old-lines` and `TestRotationAfterAHandoverRepeatsNoLine`.

Cost: the record of such a path stays until the job's end.

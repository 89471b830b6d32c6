# A successor kept a file that its ended predecessor had removed

Found by an independent test of chains (model-labelled). It was submitted after the predecessor's end, and before that output was written.

Cause: the overlay trusted an upload that followed the predecessor's last cut, if the output was written by the successor's start.

Fix: the dependency records whether the output was written at the submission.

Test: `test/regression/clients/successor-of-ended-job-keeps-removed-file`.

Cost: none.

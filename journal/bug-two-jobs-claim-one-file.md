# two-jobs-claim-one-file

Found by an independent test of users' files (model-labelled). Two jobs both claimed one work item by `mv`, and neither reported a conflict.

Cause: A missing source counted as a removal that was done.

Fix: A removal says that the job renamed the input. If that is missing, and neither the record nor the destination shows that an earlier transfer removed it,
the output has a conflict. This detects the second claim, and does not prevent it.

Test: test/regression/files/two-jobs-claim-one-file, `TestSecondRenameOfOneInputIsAConflict`, `TestRepeatedTransferReportsTheSameConflicts`.

Cost: The final output saves the record once more if the job has renamed an input.

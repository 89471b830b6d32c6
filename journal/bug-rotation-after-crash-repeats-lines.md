# Lines arrived twice after a writer's crash and a rotation

Found by reading the code. The record of an append left with the renamed file, and the killed writer had not saved the job's.

Cause: the repetition found neither record.

Fix: after a revocation, it looks for the job's record on the other files of the directory, and in the link that stands in for an attribute.

Test: `TestListThatIsRotatedAfterAnInterruptedTransferGetsNoLineTwice`.

Cost: an attribute read for each file of a directory with appends, after a crash.

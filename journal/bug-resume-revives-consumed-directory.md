# resume-revives-consumed-directory

Found by an independent test of the users' files (model-labelled). A consumer removed a published directory, and the job created it again and failed before its next checkpoint. The resume published the consumed files again.

Cause: The resume took the directory for one that the rolled-back run had replaced, and gave all of it a new sequence.

Fix: It drops a directory whose removal by the host that run had seen ([design](handover.md)).

Test: `TestResumeDoesNotReviveAConsumedDirectory` and test/regression/files/resume-revives-consumed-directory.

Cost: none.

# A crash in a write-back loses inputs

Found by an independent test of earlier leads (model-labelled). Hundreds of the user's inputs stayed absent after the resume.

Cause: the list of displaced inputs was stored after the changes.

Fix: it is synced before the first change, and also covers modes, times and links. If it cannot be stored, the inputs are kept.

Test: `test/regression/leads/crash-in-write-back-loses-inputs`, `test/regression/leads/killed-client-loses-overwritten-input`,
`TestFinalTransferUndoesAndFencesOneThatIsPausedAtAnyStep`.

Cost: for a job that has not succeeded, one more read of each removed input. The record has a new encoding; the old one is still read.

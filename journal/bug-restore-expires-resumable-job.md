# A failed job expired with its checkpoint while the holders of one image were away

Found by an independent test of the operator's tools (model-labelled). After a restore they connected a few seconds late, and 1,000 newer jobs had ended.

Cause: expiry protected only jobs that could be resumed at that moment.

Fix: it protects every job that has a resume point, whatever its holders.

Test: `TestCheckpointWithoutAHolderIsNotDisplaced`. The reproducer on a real cluster takes 4 minutes, and is not in the suite.

Cost: none.

# An item that two workers had touched stayed in its queue

Found by an independent test of the fixes of live bases (model-labelled). With `touch -c ITEM; mv ITEM taken/`, a task failed, and items were in both directories.

Cause: the loser published its change of the time, so the winner's removal found another version.

Fix: the loser of a rename forgets a file of which it has changed only attributes.

Test: `test/regression/reports/touched-item-stays-in-queue` and `TestLoserOfARenameForgetsItsChangeOfAttributes`.

Cost: none.

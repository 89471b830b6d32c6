# The last holder of a lock missed the others' parts

Found by an independent test of the fixes of live bases (model-labelled). Each task wrote its part, took the lock, and merged if all parts existed. None did, and all succeeded.

Cause: a lock under which nothing changed passed at once.

Fix: its claim also lasts until every file that was closed before the unlock is published.

Test: `test/regression/reports/lock-omits-earlier-writes` and `TestNextHolderSeesWhatWasClosedBeforeTheLock`.

Cost: such a lock passes with a checkpoint.

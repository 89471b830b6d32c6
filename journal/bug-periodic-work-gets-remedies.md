# Periodic work got remedies

Found by an independent test of noise remedies (model-labelled). A harmless batch job got 12 to 23% of its CPU, and the rank was moved after 30 s.

Cause: the end of a phase with more work was credited to the throttle's trial.

Fix: if the loss returns under the throttle, the job's mean paces with and without it are compared over seven windows each. A throttle in doubt justifies no move. A first version compared with the baseline and let the share grow meanwhile; it missed 8 of 24 starting times in the simulation.

Test: `test/regression/noise/periodic-work-gets-remedies`, `TestPeriodicWorkDoesNotKeepAHarmlessJobThrottled`, `TestPeriodicWorkDoesNotExcuseAHarmfulJob`.

Cost: a harmless job is still throttled for about 5 s. A harmful one beside periodic work runs freely for about 5 s, once.

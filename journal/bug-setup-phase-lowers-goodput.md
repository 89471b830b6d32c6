# A set-up phase lowered the reported goodput

Found by an independent test of noise remedies and goodput (model-labelled). After 5 s of frequent MPI calls, a harmless batch job gave a goodput of 0.6, although no step was slower.

Cause: one mean rate of calls for up to two minutes of quiet time.

Fix: each phase of the program has its own rate ([reported-goodput.md](reported-goodput.md#phases)).

Test: `test/regression/noise/setup-phase-lowers-goodput`, which now reports 0.998, `TestSetupPhaseDoesNotMakeHarmlessLoadALoss` and `TestGoodputOfAProgramWithPhasesEqualsTheTrueOne`.

Cost: the ledger keeps 0.7 KB for each second of the open period, at most 20 minutes. An account of that many takes 0.08 ms.

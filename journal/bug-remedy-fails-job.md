# A remedy failed the job

Found by an independent test of noise remedies (model-labelled). A tool had a seccomp filter for a few seconds between two checkpoints, and noise started a move.

Cause: a fatal capture error failed the job also in a migration, whose source stays intact.

Fix: it fails only the move, as for a batch job. That also holds for `gang migrate` and drains. [A cut waits for such state to end](unsavable-state.md).

Test: `test/regression/noise/remedy-fails-job`, `TestUnsavableStateFailsOnlyTheMove`.

Cost: the move is repeated with the usual back-off.

# A remedy failed the job

Found by an independent test of noise remedies (model-labelled). A tool had a seccomp filter for a few seconds between two checkpoints, and noise started a move.

Cause: a fatal capture error failed the job also in a migration, whose source stays intact.

Fix: it fails only the move, as for a batch job. That also holds for `gang migrate` and drains. A cut that meets such state still fails the job.

Test: `test/regression/noise/remedy-fails-job`, `TestUnsavableStateFailsOnlyTheMove`.

Cost: the move is repeated with the usual back-off.

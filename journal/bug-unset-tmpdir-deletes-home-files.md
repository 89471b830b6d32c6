# `cd $TMPDIR` entered the home directory

Found by an independent test of other projects' public bug reports (model-labelled). The script's clean-up then deleted the user's files there, and the job was `COMPLETED`.

Cause: the submission removed `TMPDIR`, and nothing set it again. Slurm always sets it, and `mpirun` passes it on.

Fix: a script and each task of a step default to `TMPDIR=/tmp`. For every kind of job, an inherited `TMPDIR`, `TMP`, `TEMP` or `TEMPDIR` becomes `/tmp` instead of being removed. `/tmp` does not count as the user's choice, so Fortran's scratch files stay on the job directory's disk.

Test: `test/regression/reports/unset-tmpdir-deletes-home-files`, and `TestTemporaryDirectoriesStaySet`.

Cost: `-x TMPDIR=/tmp` no longer moves nameless scratch files to `/tmp`.

# move-into-dot-directory-destroys-file

Found by an independent test of users' files (model-labelled). `mv ~/observations/monday ~/.archive/` in a job deleted the user's only copy.

Cause: The output dropped the private name, and kept the removal of the old one.

Fix: A whiteout names the inode that had the name. If all its names are private, the source stays, or gets a backup if the job has reused its name. A warning
names both paths. A job that was checkpointed by an earlier release after such a move lacks that number.

Test: test/regression/files/move-into-dot-directory-destroys-file, `TestInputThatIsMovedToAPrivatePathStays`.

Cost: A job of `sbatch` that makes such a move is FAILED.

# `SLURM_TIME_FORMAT` was ignored

Found by an independent test of other projects' public bug reports (model-labelled). A script that compared its end time with `date +%s` ran no segment, and completed.

Cause: the commands had one format.

Fix: they apply the variable, and refuse a value that they cannot apply.

Test: `test/regression/reports/time-format-is-ignored`.

Cost: none.

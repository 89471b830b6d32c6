# restart-omits-missing-mount

Found by an independent test of the product (model-labelled). After a restart on a host without a mounted directory, one rank ran with default
settings.

Cause: A restart omitted any directory from which the checkpoint had one file.

Fix: The client lists in `JobSpec.data_directories` the directories that are mounted by `--mount`, for a pattern or for Python. A restore refuses a
host that lacks one, by name.

A directory that is mounted only for a program or its libraries may still be omitted, since users may delete those under a job. So may those of jobs
from earlier releases, and of API clients that do not set the field.

Test: test/regression/leads/restart-omits-missing-mount.

Cost: a job whose data directory is gone fails until it exists again, and `gang resume` then continues it; an optional field in the spec.

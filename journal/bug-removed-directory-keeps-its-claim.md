# A directory vanished after `makedirs` (partly fixed)

Found by an independent test of [claims](claims.md) (model-labelled). One job created and removed `scratch`. Before its publication, a second job called `os.makedirs("scratch", exist_ok=True)`, and its later write got `ENOENT`.
Before claims, this worked.

Cause: `rmdir` did not end the claim, because a lock directory must exclude others until what it guarded is published. The loser's placeholder goes with the claim.

Fix: `rmdir` withdraws the claim if no snapshot has had the directory, and the job has changed nothing outside it meanwhile.

If it has, its calls are those of a lock directory, and the second job's those of a waiter. These were considered for that case, and not built:

- Keep the placeholder if its job examines it after `EEXIST`, as `makedirs` does. A waiter that checks a lock directory's age would then publish that lock for good.
- Create the directory again at a creation below it. That helps neither `mkdir` under `set -e` nor `cd`.

`mkdir -p` is not affected, and neither is a job that puts a file in the directory before the claim ends.

Test: `test/regression/reports/removed-directory-keeps-its-claim` and `TestRemovedDirectoryThatGuardedNothingIsFreeAtOnce`. `scratch-directory-keeps-its-claim` is an expected failure.

Cost: a call to the leader, for which `rmdir` does not wait.

# A directory vanished after `makedirs` (open)

Found by an independent test of [claims](claims.md) (model-labelled). One job created and removed `scratch`. Before its publication, a second job called `os.makedirs("scratch", exist_ok=True)`, and its later write got `ENOENT`.
Before claims, this worked.

Cause: `rmdir` does not end the claim, because a lock directory must exclude others until what it guarded is published. The loser's placeholder goes with the claim.

Commit 7f47fede4 ended the claim at `rmdir` if nothing outside the directory had changed meanwhile. That passed the script, and was removed again: the next holder of a lock directory must also
[see the files from before the lock](bug-lock-omits-earlier-writes.md), and the script's first job has such a file. Its calls are those of a lock's holder, and the second job's those of a waiter.

Considered, and not built:

- Create the directory again at a creation below it. That helps neither `mkdir` under `set -e` nor `cd`.
- Keep the placeholder if its job examines it after `EEXIST`, as `makedirs` does. A waiter that checks a lock directory's age would then publish that lock for good.

`mkdir -p` is not affected, and neither is a job that puts a file in the directory before the claim ends.

Test: `test/regression/reports/removed-directory-keeps-its-claim`, an expected failure.

# A rename failed long after the previous one was published

Found by an independent test of [claims](claims.md) (model-labelled). The next job of a chain got `ENOENT` for `mv restart`.

Cause: one withheld path extended all of a job's claims of renames.

Fix: the leader computes the key of each unwritten path, and extends only that claim.

Test: `test/regression/reports/open-renamed-file-extends-all-claims`.

Cost: above 4 KiB of unwritten paths, no claim is extended, and a second rename is a conflict.

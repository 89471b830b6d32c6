# fetch-hides-conflict

Found by an independent test of users' files (model-labelled). After a host had written an output with a conflict, `gang fetch` and then `gang wait` both exited
with 0.

Cause: `gang fetch` recorded the output as seen, and ignored the host's warnings.

Fix: It prints them first, and exits with 1 for a conflict.

Test: test/regression/files/fetch-hides-conflict.

Cost: none.

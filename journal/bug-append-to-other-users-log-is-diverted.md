# append-to-other-users-log-is-diverted

Found by an independent test of administration (model-labelled). A job's line for another user's writable log in a sticky directory went to `NAME.job-output`.

Cause: Every file that the user may not replace was diverted, also one that is only appended to.

Fix: A file that can be appended to is not diverted, in a sticky or an unwritable directory.

Test: test/regression/administration/append-to-other-users-log-is-diverted.

Cost: none.

# `gang wait` failed on a job that expired while it waited for another

Found by an independent test of the operator's tools (model-labelled). It exited with 1, and did not wait for the later jobs.

Cause: it followed its jobs in turn.

Fix: it reads each job's result as soon as that exists, and goes on after a job that is gone.

Test: `test/regression/administration/expiry-fails-waiting-client`.

Cost: one stream to the leader for each awaited job.

# `gang put` confirmed a file that was lost

Found by an independent fault campaign (model-labelled). The job was saving its checkpoint for a suspension.

Cause: the client took a refused checkpoint for the end of the job.

Fix: it waits for the job to stop, and succeeds only if the job has succeeded. It also writes no file twice into one incarnation, because the job may have consumed it.

Test: `test/regression/campaign/put-during-suspend-lost`.

Cost: a put that makes the job fail at once now exits with 1.

# A second job replaces an unseen result

Found by an independent test of earlier leads (model-labelled). A result that nobody had waited for was overwritten without a backup.

Cause: the protection lasted one minute, and needed extended attributes.

Fix: it lasts until a client reports the output or the job expires, and covers overlapping directories and outputs that arrive during the upload. It
applies to files no newer than that job's end, so one forgotten job does not cause backups for ever.

Test: `test/regression/leads/second-job-replaces-unseen-result`, `TestUnconfirmedOutputIsProtectedUntilItsConfirmation`.

Cost: nightly jobs that rewrite a file in their input directory, with no `gang wait` between them, leave a `.replaced` file each night.

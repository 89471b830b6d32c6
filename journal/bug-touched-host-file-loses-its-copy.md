# touched-host-file-loses-its-copy

Found by an independent test of the product (model-labelled). After a `touch` and a later replacement, one descriptor read two versions of a file.

Cause: Any change of the modification time dropped the checkpoint's copy, and the file was reopened without a comparison.

Fix: A file whose digest is unchanged keeps its copy. One whose contents change gets a fingerprint: a restore accepts the same file, or another with
the same first bytes, and refuses others by name.

Test: test/regression/leads/touched-host-file-loses-its-copy and `TestChangedOpenFileIsRefusedAfterReplacement`.

Cost: the first pause after a change of equal size hashes the file, up to 128 MiB. A restart fails by name if a changing file, such as a log, was
replaced since the checkpoint.

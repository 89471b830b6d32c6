# A restore was ignored while an external etcd had records

Found by an independent test of the operator's tools (model-labelled). `gang restore` succeeded, and the managers went on with etcd's records. The backup stayed, and would have been imported whenever etcd was next empty.

Cause: a staged backup was read only if etcd had no cluster. That is also how the second and third manager of a restore skip theirs.

Fix: the staged copy has the time of `gang restore`, and the records have that of their import. A manager removes a copy from before the import, and otherwise exits with the command that empties etcd.
Replacing the records unasked was rejected, because they may be the only current ones.

Tests: `TestStagedBackupBesideRecordsIsDiscardedOnlyOnceImported`, `test/regression/operator/external-etcd-ignores-restore`.

Cost: a manager on which `gang restore` runs after another has imported the backup exits too, until its copy is removed.

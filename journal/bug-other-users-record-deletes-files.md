# other-users-record-deletes-files

Found by an independent test of administration (model-labelled). Another user created `.gang-displaced-KEY` in a sticky output directory, and the output writer
deleted the owner's files that it named.

Cause: The writer read the record's file and attribute, the leases and the links with append records whoever had written them. Their names derive from public
fields.

Fix: A file counts only if it has the owner that the writer's own lease file got, and nobody else can write it (`transfer/record_trust.go`). The lease file is
the reference because a file system may map owners or ignore modes. A record names its job, so that another job's cannot be renamed into place, and takes a
random suffix if its name is taken. The attribute is used only on a directory whose attributes nobody else can set. Elsewhere an attribute of an earlier release
cannot be told from a forged one, so it keeps only what destroys nothing, and the marks of paths that the directory's writers could replace themselves.

Test: test/regression/administration/other-users-record-deletes-files, `record_trust_test.go`.

Cost: In a directory that a group may write, the record is a visible file until the job succeeds. A job of an earlier release that is resumed there does not
undo a `chmod` of its earlier output, and reports a conflict if it replaces its own symbolic link in another root.

# A secret file replaced a device

Found by accident, while trying the manual's commands (model-labelled). `gang credentials issue USER --output /dev/null`, as root, made `/dev/null` a regular file of mode 0600 for the whole machine.
`gang backup` wrote its file in the same way.

Cause: the file is written under a temporary name and renamed over the path, whatever is there.

Fix: both commands refuse an existing path that is not a regular file. That includes symbolic links such as `/dev/stdout`.

Test: `internal/app/cli/testdata/join.txtar`, with a named pipe and a link in its own directory.

Cost: none.

# `test -d out || mkdir -p out` failed array tasks

Found by an independent test of the fixes (model-labelled). The directory stayed empty.

Cause: a `mkdir` that follows a test and loses its [claim](claims.md) may be a lock, so it is a conflict unless the directory is used.

Fix: the mount recognizes `mkdir -p` and the copying programs, which take no claim. That also fixes `rm -rf tmp; mkdir -p tmp`, and the `EEXIST` of `cp -r` for a subdirectory. Any other program keeps the conflict, because nothing tells it from one that claims work.

Test: `test/regression/reports/tested-mkdir-fails-array`.

Cost: one read in `/proc` for each `mkdir`.

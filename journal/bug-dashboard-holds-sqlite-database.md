# A dashboard never saw a job's rows (open, but no longer silent)

Found by an independent test of users' reports (model-labelled). A program on the host kept one connection to a database in WAL mode, and always counted 0 rows.

Cause: a publication replaces the file, and the connection stays with the old one.

**No fix exists for WAL mode.** Such a reader keeps its cached pages until the header in `NAME-shm` changes, which it reads through a shared mapping and with no system call. Only a process under the same kernel
can change that mapping coherently, and the job and its output's writer run on other hosts. So even a write in place leaves the count at 0. SQLite documents this limit for every network file system.

For a database with a rollback journal, a write in place would work. This design was worked out, and not built: install the new file, update the old inode under SQLite's exclusive lock, and rename it back.
Other jobs read the base's inode without a lock on the host, so they would see torn pages. If they took that lock, one that waits for the writer's [claim](claims.md) would block the publication that ends it.

Change: a writer that finds SQLite's lock held for 5 s keeps the old version as `NAME.replaced`, and reports a conflict that names the database. Before, the rows that such a program wrote later were lost with the unlinked file.
An idle connection to a database with a rollback journal holds no lock, and is not detected.

Test: `test/regression/reports/dashboard-holds-sqlite-database` stays an expected failure, now with the state `FAILED`. `TestReplacingADatabaseThatTheHostIsUsingIsAConflict` passes.

Cost: an open and a query of the lock for each replaced file that the job had read, and 5 s for a database in use.

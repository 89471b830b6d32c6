# Attempts at known bugs of shared directories

Each change below was built, and run against the bug's script and the named tests. None is in the product. Each script in `test/regression` is an expected failure.

| Bug and script | Change | Result |
|---|---|---|
| K14, `files/marker-precedes-rewritten-data` | Order a file by its first unpublished close | The script still failed, and so did `TestClosedFilesArePublishedOnceInTheOrderOfTheirCloses`. A marker that is closed twice would precede its data. The file that is overwritten for 30 s has no script, because of that duration |
| K16, `directory/edit-keeps-size-and-time` | Hand every published file back at its first lookup | The script passed. `TestPublishedFileFollowsTheBase` and its variant for open files failed, and a wider selection of tests did not end. An unchanged product would no longer be output for `gang fetch`. The transfer would have to report each file's change time |
| K16, `directory/locked-published-file-ignores-host-change` | Let a lookup supersede a file that is locked but not open for writing | The script and the Go tests of locks and SQLite passed. It had no run of the model and no independent test, and changes of locks have often caused regressions. **This is the most promising.** Writable descriptors and mappings would remain |
| K19, `directory/dot-file-change-is-discarded` | Save a private home directory's dot files to `gang-home` | The script passed, and `TestHomeShowsTheHostsFilesAndKeepsWritesPrivate` failed. It would copy tokens from `~/.config` into directories of mode 755 in the output, once for each VM, and does not cover a `$HOME` with a live base |
| K26, `directory/mkdir-finds-removed-directory` | Cache no directory of a live base | The script passed. A `stat` five directories deep took 1,219 to 1,327 µs instead of 580 to 594, in three runs each. FUSE does not say that a lookup precedes a `mkdir` |
| `reports/tested-directory-has-several-winners` | Keep the conflict for a contested directory that has entries | The script passed, but `TestMkdirAfterATestSucceedsAndIsAConflictOnlyIfTheDirectoryStaysEmpty` failed: every array whose tasks test for their results directory would fail |

These got a script, and no attempt:

| Bug and script | Obstacle |
|---|---|
| K17, `directory/uploaded-root-misses-arrival` | A live base for the run directory changes what `gang run` promises: a job sees its input as of the submission |
| K19, `directory/private-home-keeps-open-dot-file` | The agent would have to poll each VM's open files, and its mount over the new version would make that read-only |
| K20, `directory/unpublished-append-hides-edit` | An append copies the whole file. Reading the prefix from the base needs files that are only partly the job's |

## A leftover that the model shows

With 150 seeds instead of 24, `TestRandomResumesFollowTheHostsRenames` fails for 55, 85 and 149, also at f3c16c23. If the host renames a directory after a transfer has been killed in it, `.gang-partial-*` files stay there. The differences show no other file.

# Write-back without rename flags, and links that a host claims

Both were known from reading.

**Rename flags.** NFS has no `RENAME_NOREPLACE` or `RENAME_EXCHANGE`, so a plain `rename` could overwrite a concurrent writer's file. A new name is now made with `link`.
A replacement holds a hard link with a fixed name, which excludes other transfers, and keeps a version that was written meanwhile. Another program's `rename`
onto the path between the last `lstat` and the `rename` is still lost: closing that would take the name away for a moment, and replacements are atomic.
Test: `TestConcurrentTransfersKeepEachJobsVersion`, on a FUSE file system without those flags. It has not run on real NFS.

**Claimed links.** The client followed any link in the output directory whose target a host named correctly. The submission now stores a hash of each followed link in the
job's spec, and no other is followed. Older jobs, and inputs with over 1,024 such links, have no list. Test: `TestOutputFollowsOnlyTheLinksThatTheSubmitterListed`.

Cost: two more calls for each file on NFS, and one more scan of the input at a submission.

# Open files that lose their name

**Problem.** An open for writing copies nothing, so that a Fortran program can open a large input with `O_RDWR` and still read the current version. Until its first
change the file is a base link, which the server drops when the host no longer has it there. Four reproducers showed that later writes then went to an inode without
a name, which no output includes. The job succeeded.

**Invariant.** No change is applied to a file whose last name the host has taken. `requireName` precedes every change of contents or attributes.

| Option | Verdict |
|---|---|
| Copy at the open | Rejected: it copies large inputs that are never written, and the job reads stale data |
| Fail the write with `ESTALE` | Rejected: a rename must not break a descriptor, and many programs ignore errors of `write` |
| Discard the writes if the file was replaced or removed, as Linux does | Rejected: another job's write in place arrives as a replacement, and on NFS the name is briefly missing meanwhile. Neither can be told from `mv` or `rm` without extended attributes |
| Give the file a name again | Chosen |

The name is the first of these:

1. The one under which a lookup has found the same inode number and birth time. The inode stays the same, so a descriptor and the new path share their contents.
2. The one that a search of 100,000 entries finds.
3. The old path, with the old version as the input. The output then keeps another version as `NAME.replaced` and reports a conflict, or appends to it.
4. `NAME.job-output` in the nearest directory, with a warning, if the directory is gone or the job has changed that path since.

The first change examines the old name even if nothing has looked it up. Otherwise the result would depend on an unrelated `ls`.

A resume is another cause: the rolled-back output has replaced the open file. So the server now restores the originals before it reopens files, into the same inodes.

Clients cache a directory's entries, and confirm only those of base files on the host. Once a lost file is copied, a cached old name would have led to it again.
So the loss of an open file recalls the leases on it and on its directory. Linking it again recalls those on the version that it displaces: the first fix did not, and
`TestRandomRacesLoseNoRecord` now and then read the host's file after the write, and lost a record. `TestLostFileTakesItsNameFromACachedVersion` shows that directly.

**Cost.** One more examination of the base at the first change of an open file, and a search only for a lost one. A file that the user removes comes back if the job writes to it
for the first time afterwards, as it already did without a lookup in between.

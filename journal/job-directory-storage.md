# Job directory: snapshots and output

## Snapshots

The directory joins every cut, so a snapshot must copy no data, and the server's memory must not grow with file data.

| Option | Assessment |
|---|---|
| One scratch file for each file and generation | Needs a descriptor cache and an inode for each small file. Not built. |
| A log with byte-range maps | Strided 8-byte MPI-IO writes need one map entry each. Not built. |
| One sparse scratch file in 1 MiB chunks, with a page bitmap for each | Fixed memory for each changed MiB; a partial write copies one page. Chosen. |

A snapshot increases a generation number and collects one cached record for each inode: 0.9-3.6 ms for 20,000 files
on a loaded machine (`BenchmarkSnapshot20000Files`). A change of 7 bytes in an 8 MiB file writes one data page and
the tree. The whole tree is passed to the store at each snapshot, which keeps only the pages that differ. Removing an
early inode shifts all later ones; that cost was not measured.

## Output through symbolic links

Under `mpirun`, a write through an input link changes the link's target. Doing the same would let a stream from the
cluster change files outside the output directory, such as a grid file that 40 jobs share. Replacing a link to a
directory would hide the other files in it. So a link to a file is replaced by the written file, with a warning.
Output below a link to a directory first went to `NAME.job-output`. It now follows the input's own links: see
real-programs.md.

## Repeated transfers

`gang fetch` may run many times into one directory, and files that the job has since deleted must go. A state file
would make the directory differ from `mpirun`'s, so each written file gets an extended attribute with the job, size and
modification time. A file that the user edited, moved or copied no longer matches, and stays.

The first version failed the model test in at least 7 of 12 seeds, each time in the output directory:

- One mark for each inode left hard links behind. The attribute's name now contains a hash of the path.
- Comparing modes with the input missed a directory that was recreated, and a mode that was changed and changed back
  with a transfer in between. The export now asks whether the job touched a path, not whether it differs.

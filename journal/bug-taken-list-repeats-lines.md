# taken-list-repeats-lines

Found by an independent test of users' files (model-labelled). After a consumer had renamed a list to which the job appended, all earlier lines were written
again.

Cause: Only the file had the record of what was appended, and a missing file was replaced by the job's whole copy.

Fix: The output directory's record has the length and hash of each delivered tail, which applies to a file without a record. A missing file begins with the new
bytes, unless the job's own transfer had removed it. A stored job gets that length at its first append after the upgrade.

Test: test/regression/files/taken-list-repeats-lines, `TestRotatedListGetsOnlyNewLines`.

Cost: About 30 bytes and the path in the record for each appended file.

# A fetch showed a job the file that it had removed (K24)

Found by reading the code. While `gang fetch` appended to the file, the job saw it, and its next append continued the old lines.

Cause: during an append the file has a size and a time that no whiteout matches, and the server does not learn of a fetch.

Fix: the writer completes the append's record only after it has set the time. The server hides a file under the job's whiteout while that record is incomplete.

Test: `TestRemovedFileStaysHiddenAtEachStepOfAFetchOfItsAppends`.

Cost: a read of the record for each lookup that finds someone else's file where the job has removed its own.

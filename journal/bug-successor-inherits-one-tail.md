# A successor inherited one of three predecessors' appends

Found by reading the code. No host could write the predecessors' outputs, and the successor succeeded with one line of a list.

Cause: the overlay took the whole file from one predecessor.

Fix: it joins the longest prefix with each tail that this lacks. A tail that is wholly in that prefix was written before it was read. If only its first line is, or the tails exceed 64 MiB, the job fails and names the file.
Waiting for the outputs was rejected: `gang wait` of the successor writes them only after its end.

Test: `test/regression/files/successor-inherits-one-tail` and `TestSuccessorInheritsTheAppendsOfAllPredecessors`.

Cost: one more read of each predecessor's image for such a file. If another program has appended bytes that equal a whole tail, the successor sees them once.

# MPICH 4 hung in `MPI_Session_finalize`

Found by one failure of `programs/session-program-loses-pmi-descriptor` on a loaded machine. With a checkpoint near the program's end, it showed within 25 jobs in 14 of 14 runs, six of them with 2566f39d.

Cause: the deadlock that `finalize.c` prevents in `MPI_Finalize`. One rank waits in a PMI barrier and acknowledges nothing, and the other waits for that acknowledgement.
The guest library did not intercept `MPI_Session_finalize`, so it did not know that the disconnection was MPI's.

Fix: it intercepts that function. 150 of 150 jobs then ended.

Test: `test/regression/programs/session-finalize-hangs`.

Cost: none.

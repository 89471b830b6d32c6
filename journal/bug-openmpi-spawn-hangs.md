# A refused spawn hung under Open MPI 4

Found by a review of the documents' caveats (model-labelled). With `MPI_ERRORS_RETURN`, all ranks but the root waited forever.

Cause: the root fails without telling the others.

Fix: the guest library fails the call in every rank.

Test: `test/regression/runtime/openmpi-spawn-hangs`.

Cost: none.

# store-without-hole-punching

Found by a review of the code (model-labelled). On a file system without `FALLOC_FL_PUNCH_HOLE`, a store would only log a warning and grow with every checkpoint.

Cause: Nothing probed or documented the requirement.

Fix: An empty store does not open there, and the error names the cause. One that has jobs opens and logs an error, because it may have the only copies.

Test: `store/hole_punching_test.go`.

Cost: none.

# large-host-file-differs-after-resume

Found by an independent test of the product (model-labelled). A resumed rank read on in another version of a file of 5 GiB.

Cause: Files above 4 GiB had no digest, only samples, a size and a time.

Fix: This is a partial fix. A save waits for the digest up to 8 GiB. Up to 64 GiB the host computes it in the background, and saves include it once it
is complete.

Still open: a checkpoint without a digest is compared as before (test/regression/leads/unhashed-host-file-differs-after-resume). Waiting for any size
would hold a job that reads a few records of a data set of terabytes for hours. Refusing all other files would make its checkpoints unrestorable on
hosts with their own copies.

Test: test/regression/leads/large-host-file-differs-after-resume.

Cost: each host reads an open file of up to 64 GiB once for each version, and a save waits for up to 8 GiB.

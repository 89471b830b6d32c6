# one-copy-output-blocks-resume

Found by an independent test of recovery (model-labelled), as a regression of [an earlier fix](bug-full-second-host-loses-canceled-output.md). After an output with one copy, the loss of that disk made `gang resume` fail, although the checkpoint had a copy.

Cause: A resume reads the output's names, to hide what that output has written to a live base. So a checkpoint with two copies depended on an image with one.

Fix: Only the volumes may have one copy. The directory and the log always have two.

Test: test/regression/clients/one-copy-output-blocks-resume.

Cost: If the second disk has no room even for those two images, the output is that of the checkpoint, as before the first fix.

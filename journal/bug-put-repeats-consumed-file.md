# `gang put` delivered a file twice

Found by an independent test of the clients (model-labelled). A checkpoint followed the first of two files, which the job had consumed, and then a host crashed.

Cause: the client wrote all files again in each incarnation. It cannot tell what a checkpoint has seen.

Fix: each file has an ID, which is part of its temporary name. The rename that delivers it stores the ID in the tree, so both are in a checkpoint or neither is. The server refuses a known ID.

Test: `test/regression/clients/put-repeats-consumed-file` and `TestRestartedJobRefusesAFileOfPutThatItHasReceived`.

Cost: 8 bytes for each of a job's last 65,536 files. The client still sends a refused file.

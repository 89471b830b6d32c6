# An old client wrote other roots below `.gang-roots`

Found by an independent test of the operator's tools (model-labelled). `gang wait` of the first release exited with 0, and marked the output as written.

Cause: the clients of the first three releases take any path of the stream for one in the output directory, and ignore appends.

Fix: a stream with roots or appends begins with a record that they reject, with a message that names the cause. A version in the request was rejected as a fix: it would also have locked out 2566f39d, whose requests can be equal.

Test: `test/regression/operator/old-client-diverts-output`.

Cost: one record.

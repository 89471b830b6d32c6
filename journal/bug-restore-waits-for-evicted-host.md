# restore-waits-for-evicted-host

Found by an independent test of the limits (model-labelled). If the live holder answered late twice, a restore took 11 s instead of 1 s.

Cause: Holders that had missed the timeout of 1 s were asked in turns with one of 30 s, so half of the reads waited for the host that was down. Its mark as a suspect expired after 10 s.

Fix: All holders that have not answered are asked at once. A suspect is never asked alone until it has answered, and only one read in 10 s tries a failed source first.

Test: test/regression/limits/restore-waits-for-evicted-host, and `store/download_test.go`.

Cost: Two holders that are both slow may both send a batch.

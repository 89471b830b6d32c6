# slow-move-holds-job

Seen once in a test of moves, and then reproduced. A move onto a link of 8 Mbit/s during a save held its job for 56 s, and 7 s after the commit again.

Cause: The destination was also a replica host. A copy that yields to a move was never judged as slow, so the commit waited for that link.

Fix: Such a copy is judged after an eighth of the interval, and goes to another host. A move is no evidence that its host is slow. With four ranks, the job then ran without a hold until the blackout.

Test: test/regression/limits/slow-move-holds-job.

Cost: A long move on a healthy link can cause one redirection. The blackout still lasts as long as the changed memory needs on that link, and a job on two hosts has no typical rate, so it is still held.

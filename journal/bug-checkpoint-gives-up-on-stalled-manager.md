# `gang checkpoint` gave up while its own save stalled the manager

With 1,024 ranks on one machine, the first `gang checkpoint` exited with 1 in one of three runs, both with b55ae3e and with 6ceda774. The messages of those runs were not kept,
so the cause below is one that was reproduced at that size, and not proven for them.

The first checkpoint of that job writes 12 GiB twice, and `gang up` keeps the manager's database on the same disk. In a further run of b55ae3e, on a busy machine, etcd's writes timed out
16 s after that cut began, and the manager led again only 27 s later. A command waits 10 s for a leader. Later checkpoints write 0.3 GiB, which explains why only the first failed.
With the manager's directory on a file system that `fsfreeze` stops for 30 s, the command failed after 15 s with "this manager is not the leader". With the fix it returned a checkpoint after 30 s.

| Option | Verdict |
|---|---|
| Every command waits longer | A cluster without a quorum would make `gang jobs` hang. Rejected |
| Every call that a leader has held waits longer | A leader without a quorum holds any write for seconds. Rejected |
| **`checkpoint` and `suspend` wait 2 minutes, once begun and while a manager accepts connections** | Chosen |
| Slow the saves while a manager on that disk is slow | Agents do not know of it, and only local clusters share a disk among so many. Not built |

The same run showed a second way to fail in b55ae3e: 9 s into the cut, one host could not reach another, and the job restarted. A running job now pauses for that.

Wrong guesses: eight aborted cuts in a row, and a full disk. No cut was aborted with 192 to 384 ranks on 4 CPUs, or with 1,024 of the current version on 32, and 28 GB stayed free.

# Restoring the managers, and upgrading hosts

## A backup is behind the hosts

Reading the leader's code showed three ways in which restoring an etcd snapshot would destroy data. They were not reproduced first.

1. The leader tells a host to remove every stored job that it does not know, so all jobs submitted since the backup would go.
2. It would reuse incarnation numbers, which are the fences, and its next commits would release the newer pins.
3. It would restart jobs that have since finished or been canceled.

| Option | Verdict |
|---|---|
| Restore with a new cluster ID | Agents refuse it, which is safe but recovers nothing |
| Remember which unknown jobs each host had at the restore, and spare those | Does not cover 2, and needs a record per host |
| Send no retention at all until the operator says so; suspend unfinished jobs; raise incarnations to the Unix time | Chosen. One flag, and a mistaken restore can be undone. A fixed jump was rejected because restoring one backup twice would repeat numbers |
| Hosts keep a copy of each job's commit record, and a restored leader rolls forward | Would save running jobs, and [was built later](record-copies.md). Not at first: a record of 256 ranks would travel to hosts at each commit, and the leader would have to trust agents for a job's owner |

A job never runs from a mix, because the record names each image by its hash, and a restore verifies every block.

The authority's key is read from disk and not served over gRPC, so that an administrator's certificate does not yield it.

## An upgrade changed what checkpoints depend on

A restore demands identical mapped files, and every rank maps `libgang.so`, which each agent wrote from its own binary. Any release
with another library would have refused every migration and checkpoint of the previous one. A test that upgrades to the same binary
cannot see this, so the test builds its next release with a changed library.

| Option | Verdict |
|---|---|
| Keep old libraries on each host, by digest | A new or reinstalled host lacks the old ones, and a host not yet upgraded lacks the new |
| Save the mapping like a deleted file | After a restore it is a memfd, and saving that needs `CAP_CHECKPOINT_RESTORE` on the host, which `gang up` without root lacks |
| Each rank has its own library directory, whose contents travel in its image | Chosen. About 70 KB per rank |

The layout of the timing page is now an interface between an old library and a new agent: extend it only at the end.

## Certificate renewal keeps the key

A new key and certificate are two files. A crash between the two writes, or etcd reading them for a handshake, would see a pair
that does not match. With the same key, renewal is one atomic rename. The price is that renewal does not retire a leaked key.

## A drain ended too early

The upgrade test's events showed `host_drained` 58 ms before `migration_completed`. The ledger frees the source at the placement's
commit, but the switchover still sends it a step. The test passed only because it stopped the agent 200 ms later. A drain now waits for
the migration's call to return. A new leader does not know its predecessor's call, so a failover in that moment reopens the gap.

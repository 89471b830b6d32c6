# Hosts keep the commit records

## Problem

Only etcd named a job's newest checkpoint. After `gang restore`, a running job pointed at a checkpoint that the hosts had released, and a newer job did not
exist, although two hosts held every block of both. `operator/restore-loses-running-job` and `operator/restore-forgets-newer-job` showed it.
Hosts already kept a copy of the record of an unfetched output, without the environment, so that job could not run again.

## Who keeps a copy

| Option | Verdict |
|---|---|
| Every host that stores the job writes the record before it releases pins | Needs no state in the leader. But a job of 256 ranks is on up to 512 hosts, so each commit would move and sync 512 records instead of 2, and a full disk could never release. Rejected on paper |
| The coordinator sends the record with the images, before the commit | A restore could then pick a cut that never committed, against P1. Rejected on paper |
| The holders of the directory fetch it after the commit, and the leader withholds the release until they confirm | Chosen. A job without those holders is lost anyway, and repairs and drains move the record with the directory |

The confirmation is a field of the heartbeat, which is sent at once. A call of its own would cost a read of etcd, and a call for each job after each failover.
The wait ends for a holder that is down or cannot write, and after 10 s: a full disk needs that release, and jobs matter more than a restore that may never happen.

A host reports a new job only after up to 1.5 s, so the leader adds the job to the holders' directives itself. My first version inserted it into the host's list of
stored jobs. Two tests then waited forever for a salvage from a wiped host, because that list means "may have blocks". It is now a list of its own.

## Secrets and trust

The record has the environment, and the user ID as which hosts write the output.

| Option | Verdict |
|---|---|
| Plain copies | Secrets on more disks, and restored managers would run whatever one host claims, as any user |
| Seal with a random key in etcd | A backup from before that key could open no copy |
| Seal with a key derived from the authority's | Chosen. Every manager and every backup has it. After a replacement of the authority, hosts see another fingerprint and fetch their copies again |

Copies of the previous release are unsealed. They are accepted as before: only as an output, and only from one of its holders.

## Which copy wins

A counter in the record does not work. Restored managers save the backup's record too, as when a verification drops a holder, so stale contents would get the
highest number, and win a second restore. The order is therefore the generation of the newest commit, which only rises, and then a version that follows the clock.
The version is compared with that of the record at the restore. A resumption or cancellation since the restore outranks it, but not a newer commit. Once the job
commits after the restore, no copy replaces its record.

Until the hosts have reported, the leader starts, repairs, writes and expires nothing, and commands about jobs wait. Without that, a script that resumes all jobs
could start one from the backup's checkpoint. A host gets 5 s to connect and 20 s to report; a later copy still replaces the record, and restarts the job.

A restore that is undone leaves its copies on hosts that are down. Their incarnation is a Unix time, so they outranked every later commit of the original managers.
Rejecting copies from a restore that the backup does not know would lose work when an old disk is backed up and restored. Ordering all commits by time would let a
clock step between two leaders select a released checkpoint. So a record names the restore that its newest commit followed, and time decides only between different ones.
That assumed that the clocks of the old and new managers differ by less than the time between the two commits, and so even a commit that descended from the backup could lose to it.

The time is now logical: each leader sends its own to all hosts with the disk revisions, and advances it past what any host reports. It keeps an offset and not a maximum, so that
it goes on running from there; a host's value is up to a second old. A record's version also never decreases, which orders a commit after its ancestors. Two histories that share no host have exchanged no message,
so no algorithm can order them without clocks.

## A command that no host has copied

`gang cancel` succeeded while the holders were paused, and a restore brought the job back as suspended. With all managers lost and no host reached, nothing remains of the command,
so only its answer can be right. It now waits for one holder, and otherwise fails with that reason. The change stays in effect: a job whose hosts are gone must be cancelable.
A holder that cannot write reports that in a field of its own. It releases the pins, because a full disk needs that, and confirms no command.

## An old disk that answers clients

An earlier entry rejected refusing calls until a host connects, because that would lock the operator out. It only does if all calls are refused. Now those about jobs are,
and those about hosts, events, tokens and backups are not. At first any host ended the wait, also one that had been down since before the disk's state.
A single manager now waits for a host that is up in its records, and keeps that list on its disk, because it soon records those hosts as down. Waiting for all of them would be exact, but one dead
host would then block every job after a power loss. That left a host that went down between the disk's state and the next change, and several managers that all have old disks.

Now any number of managers wait, after all have restarted, for more than half of those hosts, and for up to a second for the rest. A manager that joins confirmed ones learns that from their witness records,
so an ordinary failover waits for nothing.

| Option | Verdict |
|---|---|
| All hosts | Exact. But a power loss that kills one of 1,200 hosts blocks every command until the operator removes it |
| A timeout, then any host | No protection: the host that knows better is usually just off |
| Confirm a command only once a majority of the hosts has seen its revision | Exact together with the majority at the start. But two dead hosts of three would block the cancellation of their jobs |
| A majority at the start | Chosen |

No rule is exact and also survives a dead host. "Host 2 died in the power loss" and "host 1 stopped, the managers went on with host 2, and were then given old disks" leave the same disks and messages
until host 2 returns. The cost of the majority: a cluster of two hosts that restarts with one needs `gang remove-host`.

With several managers, the client showed the last manager's "not the leader" in place of the leader's refusal. It now prefers the leader's.

## Cost

`bench/scale` with 1,200 hosts and 40 jobs of 256 ranks, on an idle machine of 32 CPUs, alternately with the commit before (e2fc214). Cells are the leader's cores, with the commits in the measured period.

| Version | Interval | Before | With record copies |
|---|---|---|---|
| First (7710e16) | 15 s | 0.67 (57), 0.72 (61), 0.68 (73) | 0.88 (76), 0.89 (71), 0.84 (64) |
| One directive for each host (469afc5, which also has unrelated changes) | 10 s | 1.02 (93), 0.85 (60), 0.78 (57) | 1.06 (76), 0.97 (70), 0.94 (70) |

I expected the second directive of each commit to be negligible. The first version cost 30%: every host of the job got a directive at the commit, which released nothing,
and another at the confirmation. Now only the coordinator and the holders get the first. The median is then 14% higher, within the spread of the earlier runs and with more commits in the period.
I did not profile the remainder. The pause and duration of cuts did not change measurably.

`gang run -n 2 true` on three local hosts of a busy machine, medians of 31 runs: 133, 136 and 158 ms before, and 114, 166 and 165 ms with the first version.

## A job that was missing from the first report

`operator/restore-forgets-newer-job` failed once in CI, and then in 2 of 60 runs on an idle machine; under contention it had passed 64 of 64. A host refreshed its list of
jobs once a second. A job that was younger than that was missing from a new session's first report, so `gang restore --finish` did not wait for its record. A host now refreshes
the list as soon as it has copied a record that the list lacks, and 60 of 60 runs passed.

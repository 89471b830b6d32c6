# Typed causes, and full disks

## Decisions on text

Two choices between a restart and a failure searched the job's reason for a phrase. One did not say which image was lost, and a failed
save produced the same phrase, so one loss could confirm another. `Cause` now travels beside the reason.

With only the newest lost image in the cause, two lost images could take turns and never be confirmed. The coordinator therefore carries the
earlier ones along while no incarnation starts.

When an agent dies, its peers see a closed connection before the leader sees anything, so the restart's reason was "connection lost: EOF".
Making the coordinator wait for an explanation would delay every restart. Instead the leader replaces such a cause when it declares one of the job's
hosts down. It waits for a suspect host before it places the job anyway.

The safeguard against an old manager disk still matches the text of Raft's panic. Treating every panic as proof was rejected: a disk error on
all managers would make each discard its log. The test now provokes the panic in a real member, so a new wording fails it.

## A full disk

With the coordinator's disk full and three hosts idle, a job restarted 12 times on the same host and failed. There were three causes.

| Cause | Change |
|---|---|
| The job directory's failure named no host | `ENOSPC` is a cause of its own, and blames the host that got it |
| The server closed its connections as it failed, and a client's "connection lost" could reach the coordinator first. With only the first change, the job still restarted twice | The connections stay open after a storage error. The job restarts once |
| The scheduler read 0 free bytes as unknown, and ignored disks when it placed ranks | Hosts report a full disk, and get no new work. A job that fits nowhere else waits and uses up no restarts |

A rank's host with a full disk fails only cuts. Restarting at the first failure was rejected: it would lose up to an interval of work, where waiting
loses some seconds if the space returns. A migration is no way out either, because it writes the image to the source's store.

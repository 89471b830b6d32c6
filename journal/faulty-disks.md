# Leaving a faulty disk

## Problem

[Quarantine](quarantine.md) left behind one kind of hung call, a save, and gave one kind of operation a store in memory, a new move. Six scripts showed the other kinds: a move in progress, a handover,
a batch job, a forced cancellation, a fetch and a reading rank. A coordinator's disk, or a rank in a write, always cost a rollback.

## Options

| Option | Verdict |
|---|---|
| Detach each action that hangs, as the save was | Each leaves its locks and buffers behind, so each needs its own guard in every later operation. It frees no rank that is in a write. Removed |
| Abort and plan again in the leader | It ends the waits, but the coordinator and the writers still roll back |
| Abandon the system call, and keep the data in memory | Chosen. The callers release their locks through ordinary errors. All six scripts passed before the leader had changed |

An abandoned call may still take effect, so:

- No change begins until all abandoned ones have ended.
- A read goes into a buffer of its own. A write does not: its range counts as undefined, and is in memory from then on.
- After any abandoned change, the next pin of each lineage verifies its blocks again. A late hole, or an error that a late `fdatasync` consumed, would otherwise pass unseen.
- A pin first writes the blocks in memory, so no pinned image depends on them.

Blocks in memory keep a lineage complete. A cut on that host therefore stays incremental, and differs only in that a substitute takes the first copy. The rescue's own store remains, because a disk that returns
`EIO` for the store's identity takes the whole store with it.

## What failed

**A goroutine for every write was not free.** The thread that serves a burst of FUSE requests is bound to the rank's CPU, so the switch costs two wake-ups. On a machine at a load of 70, a write of 100 bytes took
124 to 269 µs instead of 36 to 98, and a read 126 to 187 µs instead of 19 to 85. Writes of up to 32 KiB now collect in memory, and the cache first reads with `RWF_NOWAIT`.

**The rescue first, then the cut** hung in 8 of 8 runs: the source removed the rank's files before it released the move. Removals now go to the background.

## Costs

Three alternating runs each, on tmpfs and at that load, so only large differences would show.

| Benchmark | Before | After |
|---|---|---|
| Write of 100 bytes | 98 to 122 µs | 75 to 101 µs |
| Read of 100 bytes | 67 to 120 µs | 81 to 95 µs |
| Write of 1 MiB | 0.7 to 1.6 ms | 0.8 to 1.8 ms |
| CPU time of a save of 512 MiB, on both hosts | 1.9 to 2.9 s | 2.4 to 2.6 s |
| CPU time of a save of 32 images of 256 KiB | 66 to 125 ms | 68 to 164 ms |
| Local read of 512 MiB | 122 to 186 ms | 111 to 197 ms |
| The store's part of a blackout, for 1% of 128 MiB | 4.8 to 7.0 ms | 4.7 to 10.9 ms |

Writes above 32 KiB now run on the agent's CPUs instead of the rank's. That will limit a burst of output from many ranks on a host with few other CPUs, and is not measured.

## What remains

- Unsaved files or log records that the disk cannot return are lost, and the job restarts. A read of them that hangs is not abandoned, since there is no other copy; the leader's deadline ends it.
- Nothing is abandoned on a host that is not quarantined, as beyond the quarantine's limit.
- The blocks of earlier cuts stay in memory until the job leaves or the disk recovers. A job with nowhere to go is held once they fill their share.

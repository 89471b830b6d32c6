# One image abstraction for everything that is saved

## Problem

A checkpoint holds rank memory, process state, in-flight bytes, the job directory, the logs and the PMI keys. A job also has an
input and an output, and each of these must reach two hosts. Every kind needs incremental storage, verification, replication,
repair and collection. Written once per kind, that is five chances to break P1.

## Options

These were compared on paper; only the chosen one was built.

| Option | For | Against |
|---|---|---|
| Content-addressed blocks with one manifest format per kind | Deduplicates across ranks | Storing at most 1.2x the changed bytes for 64 KiB runs needs blocks of 8 KiB or less. At 68 GB a host that is 8.5 million index entries, about 340 MB, against a 64 MiB budget for the agent |
| Files per cut, with delta chains | Simple to write | Restore time grows with the chain, and a damaged link loses every later cut |
| A sparse byte array of 2^63 bytes for every kind | The store knows one type. Producers know two small interfaces, and test against an in-memory model | No deduplication across ranks |

## Choice

The sparse array (`internal/storage/sparse`). A process's address space maps to one region of 2^48 bytes, so a page's offset is its
address and needs no table. The input is checkpoint 0 and the output is the last checkpoint, so neither has code of its own in
the leader's repair or retention.

Three consequences:

- **The base of an image is the last one written on this host, not the last one committed.** Each image is a complete tree, and a
  replica asks for what it lacks, so an aborted cut's image is as good a base as a committed one. Only a snapshot that was never
  completely written hands its dirty set to the next (`Discard`).
- **Migration needs no transfer code.** The source writes an image to its local store without syncing, and the destination opens it
  remotely. Blocks that the destination holds as a replica are not sent.
- **A write equal to the base stores nothing.** A producer that does not know what changed, such as a mapping without dirty
  tracking, writes everything and still gets an incremental image. It pays for hashing, not for storage.

The parts were written separately against this interface and its model. The first run of the whole system (checkpoints, a
migration, a host kill and a restart of an MPICH job) needed no change to any of them.

## What went wrong

The interface has no notion of a lost base. If a host loses a block that its next image inherits, and no replica has it, the cut
cannot be repaired locally. The worker restarts the job then, which costs up to one interval where a full image would cost none.

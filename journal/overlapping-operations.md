# Saves beside migrations

## Problem

A job ran one operation at a time, and a cut lasted until its commit. With ranks of 7 GiB, a straggler was named after 1 s and its move
began 122 s later, when the save had ended. The reverse held too: a cut that fell due waited for the whole pre-copy, so the job was held.

The code could not take a second operation. A migration's phase was three booleans and two zero times, the next step was a closure, and the worker's
three mutexes were outside the simulation, which had its own copy of that logic.

## Where a moving rank's images start

A rank had one chain of images and one set of clean pages. While a cut's snapshot sits in staging memory, neither can advance.
Only the last option was built, so the others have no measurements.

| Option | Why not |
|---|---|
| Abort the save and move | The save starts again from nothing. With noise once a minute and saves of a minute, the job is held |
| Write the snapshot to the local disk first, and then pre-copy on top of it | The move waits for the disk: 27 s for 7 GiB at 266 MB/s. A cut would still wait for a pre-copy round |
| Start the migration from an empty image | The destination's next checkpoint shares nothing with its replica, after every move |
| **Fork the chain at the last written image** | Chosen |

The tracker keeps clean pages for each series, and for each outstanding snapshot. Write protection is shared, so whichever series protects a page
removes it from all of them. `TestInterleavedSeriesLoseNoChange` compares both series with the process under random interleavings.

A live capture used to copy its pages under the tracker's lock, for minutes. It now only selects and protects them, and `WriteTo` reads the process.

The price: what changed between the fork's base and the cut is stored and sent twice, once for each series. During a job's first save that is the
whole rank, and the next checkpoint after such a move is a full one.

## The protocol

- `Save` used to resume the ranks and answer minutes later. A switchover must know that every host has resumed, so `Resume` is now a step.
- The fence assumed that a higher operation number ends all lower ones. A migration can now outlive later cuts. Two fences, one for each kind, were the
  first design, but a late `Freeze` of an aborted cut could then pause the ranks inside a switchover. Instead each command lists the open operations.
  "Operation N is over" stays true, so the host takes the union in any order of arrival.
- The hold's clock moves with the rank in two parts: the time since the committed cut, and since the one being saved. The commit may arrive
  before, between or after the migration's steps.
- A plan names replica hosts for the placement at its time. After a switchover the replica may be the rank's own host, so the cut plans again.
- The leader withdraws the incarnation from a source at the placement's commit. The source keeps it while its save is open and a coordinator takes its
  reports. Ending with its own `Save` step would be too early: the coordinator's host may still ask it for libraries. A leader's record was not
  needed, except that a drain waits for the save.

## The worker's sequencer

Each command is a fixed list of actions. An action either needs the ranks, which one operation owns at a time, or only its operation's own
snapshots. The mutexes are gone: package `sequencer` is a state machine, and the worker and the simulation only run its actions.

## What the simulation found

Schedules now request a migration when a save begins and a cut when a pre-copy begins. Four new broken builds are caught within the first 466 seeds.

| Finding | Fix |
|---|---|
| A broken build crashed the sequencer: `Place` on an agent that had restarted left it with ranks and no clock | An arrival creates the clock |
| Seed 10789: a job past its time limit, on a host cut off from all others, retried its output for 10 minutes. The new draws exposed this older behavior | 2 minutes while the failures are of links that the leader does not see |
| Seed 6479: an upload timed out after 15 s of retries | The model's client now renews its lease, as the real one does |

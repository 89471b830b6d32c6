# The cut protocol

## Problem

A checkpoint must hold every rank, every message in flight and the job directory as of one moment. Any host can fail at any
step, including the coordinator's, and no failure may leave a job with a mix of two cuts or with more than one interval of
unsaved work.

The options below were compared by reasoning and by the simulation (`simulation.md`). None of the rejected ones was built, so
they have no timings.

## Three barriers

| Step | Each host | Why all hosts must finish it first |
|---|---|---|
| Freeze | stops its ranks, starts copying their memory, flushes output, reads send queues | a receive queue is final only when its sender is frozen |
| Capture | reads receive queues; the coordinator's host snapshots the shared state | a rank that resumed would add bytes to a queue that is not read yet |
| Save | resumes its ranks, then writes, replicates and pins | the commit needs every image on two hosts |

Ranks wait for the first two barriers only. Marker messages (Chandy-Lamport) would remove them, but markers need a relay on
the data path, or a change to the program's streams. A fourth barrier to verify the stream counters before resuming is not
needed: only the commit depends on the counters, so the coordinator verifies them after the save.

The coordinator sends each command once, and any error aborts the operation. Repeating single steps would need every step to
be idempotent. A new operation costs one more pause, and the changes of an aborted cut carry over to the next.

## The commit record holds the whole image list

One compare-and-swap on the job's record in etcd stores the reference and the holders of every image. The alternative was a
manifest in the stores, with only its reference in etcd. That keeps the record small, but the leader then cannot check the
holders at the commit, place ranks near their copies or repair an image without reading a store, and the manifest is one more
object to replicate and to lose. The price is a record that grows with the rank count; the leader refuses one above 1 MiB.

## There is no abort record

The first design had commit and abort compete on one record, so that cleanup after an unknown outcome could not remove a
committed checkpoint. That is unnecessary if nothing is cleaned up because of an abort. Every pin carries its generation
(incarnation, operation). Stores release only pins below the generation of a committed checkpoint, which they learn from the
leader after it is durable. The pins of an aborted cut therefore stay until a later cut commits, and a late commit always finds
its images. The price is disk space for aborted cuts while no cut commits.

One case remains. A request can be refused while a delayed duplicate of it commits later. The data is safe, but the coordinator
then proposes a checkpoint ID that is taken, and every commit is refused. A refused commit therefore counts as a failed save,
and 12 of those during a hold restart the job from the record in etcd.

A migration does need an abort at the leader, because its reservation occupies slots. Safety does not depend on it: the source
resumes only if the coordinator never sent the commit or got a definite refusal.

## The hold is local to each agent

A hold that the coordinator commands would fail exactly when it is needed, in a partition or during the coordinator's pause. So
each host counts its own ranks' running time and freezes them 2.4% of an interval early, which leaves time for the freeze.

- The count starts at the freeze of the newest committed cut, not at its commit. A build that counts from the commit loses the
  save's duration on top of the interval, and the simulation catches it with seed 2.
- Hosts learn of a commit from a field in every command, so a lost Settle delays the release and never advances it.
- Only durations on one host's monotonic clock are compared.
- A migrated rank brings its source's count. The first version used the coordinator's estimate from delayed reports, and only
  on a destination without ranks. The simulation found ranks up to 110 ms past intervals of 2.6 s and 3.6 s.

## One operation at a time

A migration that is requested during a save waits for that one save, and then goes before the next cut. Aborting the save
instead was rejected: cuts start as late as their deadline allows, so an aborted one ends in a hold, which stops all ranks,
while a straggler only slows them. Running both at once would need two outstanding snapshots for each rank. The wait is a
known cost for jobs with long saves; throttling is not an operation and does not wait.

A save is bounded by a timeout of 5 minutes, two intervals or three times the predicted duration, whichever is longest. A host
whose disk hangs still answers pings, and with the earlier timeout of one hour and no blame, the job tried the same replica forever.

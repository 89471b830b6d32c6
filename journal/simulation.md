# The simulation

## Problem

The promises depend on how the coordinator, the leader and the hosts interleave during faults. A fault on real processes takes
seconds and cannot be replayed, so rare interleavings stay unseen. [docs/simulation.md](../docs/simulation.md) describes the
result and has the current figures.

## Options

| Option | Verdict |
|---|---|
| Run the real agent and worker under `testing/synctest` | Not built. The clock would be simulated, but goroutine order and `select` would not, so a seed would not replay. |
| Rewrite the worker as a pure state machine | Not built. Its steps are mostly I/O, and its two rules that matter for safety are pure already (`worker/guard`). |
| Run the pure parts and model the rest | Chosen. The first version took 3.8 ms of CPU time for a schedule. |

The price of the choice is that the model can drift from `internal/host/worker`, and cannot show that package's data races. The
worker's unit tests run the same situations on the real code with `-race`.

Choices that mattered:

- Each schedule draws its own fault rates, and each rate is 0 in half of the schedules. Otherwise frequent restarts would keep
  jobs from reaching a hold or the late steps of a migration.
- Some faults are aimed at the moment at which a command arrives. A switchover lasts milliseconds, and random times would miss it.
- Ranks send three steps ahead of what they receive, so every cut has messages in flight.
- A failed job is a violation, even with a named cause, unless the model confirms that every copy of an image is gone. Four of
  the bugs below end in a failure with a plausible message, which a laxer check would have accepted.
- One schedule in 20 of those with four or more hosts has a partition that never heals. Faults that heal hid the second bug,
  because a job gets 12 restarts.

## Bugs that it found

The counts are from the first 12,000 schedules, on the code before any fix.

| Schedules | Bug | Fix |
|---|---|---|
| 124 | One SIGKILL from outside failed the job if it came after any restart or resume and before the next commit, a window of up to one interval. | It is the program's failure only if a SIGKILL also ended the previous incarnation. |
| 63 | A coordinator whose host could reach the leader but no other host accused one healthy host after another. Each restart kept the coordinator's host and forgot the earlier suspects, until the job failed. | Suspects last until a commit, and a coordinator that accuses hosts twice in a row is the first suspect. |
| 3 | P2: a migrated rank came under the hold clock of a destination whose ranks had run less. It ran up to 110 ms past an interval of 3.6 s. | The source reports its exact count at the capture, and the destination takes the larger one. |
| 1 in 100,000, after the fixes above | Two jobs that filled the cluster shared one unreachable host. Each restart returned there, because the other job held the healthy slots, and a job failed although the two could have run in turn. | After three failures, a restart waits up to 15 s for slots that avoid its suspects. |
| 1 in 30,000, after damaged copies were added | A job failed with "no intact copy exists" although a repair had made a third copy just after its placement. Hosts knew only the holders at the placement. | The first such loss restarts the job, which gives it the current holders. |

## Bugs found by reading the code for the model

| Bug | Fix | Test |
|---|---|---|
| P1: a holder's store ID was read after the pin, so a wipe between the two made an empty store a holder. | The ID is read first. | `TestStoreThatIsWipedAfterItsPinIsNoHolder` |
| P2: after a failed freeze whose Settle never arrived, ranks ran with no hold, and the hold's timer spun. | The hold also applies during a pause. | `internal/host/worker` |
| After a migration's commit nobody watched a source without ranks. If it went silent, the gang stayed frozen until the connection or a 5-minute timeout ended. | It is watched until it answers Place. | `testdata/migration` |
| A refused commit whose duplicate committed later left the job held forever. | Refused commits count towards a restart. | `testdata/hold` shows only the abort |
| A refused reservation whose duplicate succeeded later kept its slots. | It is aborted too. | `testdata/migration` |
| A job that waited for a second host gave no reason. | An event names the refusal. | `testdata/hold` |
| A disk that hung during a save was tried again forever, for an hour each time. | A shorter timeout, other replicas, then a restart. | `testdata/hold` |
| The end of a pre-copy's brief freeze ended the network freeze of a hold that overlapped it. | Freezes are counted. | `internal/host/rank` |

## Wrong turns

- The first model of an agent's session reordered its reports, which a gRPC stream never does. An old list of stored jobs replaced
  a new one, and five seeds reported pins that were never released. The model was wrong, not the leader.
- The first broken build for "blame the program for a peer's crash" skipped Stop altogether. Every job then failed for another
  reason, which showed nothing about that check. Each broken build now has to be caught by the check that it names. The second
  version ignored a failed Stop in one function and passed 20,000 schedules, because the handling of a broken stream restarts the job too.

## A campaign of 100,000 schedules

Seeds 1 to 100,000 passed on commit 1203de6, in 227 s on four shared CPUs. They held 802,015 commits, 181,177 completed moves of a rank, 11,479 saves
that a host finished after a rank had left it, 170,481 restarts, 109,796 host crashes and 63,127 leader crashes.

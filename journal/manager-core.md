# The leader as a state machine

The leader's decisions carry P1 and P4, and must survive its death at any point. They also have to run inside a deterministic
simulator. So `internal/control/leader` takes inputs and a time, and returns changes, directives and calls. One goroutine drives it.

## How changes reach etcd

| Option | Result |
|---|---|
| One transaction per request, with compare-and-swap on each record | Not built. The ledger spans all jobs, so every placement would compare every job, and 1,200 joining hosts would take 1,200 disk writes in a row |
| Store the set of changed records after each batch | Rejected on paper. A batch can exceed etcd's 128 operations or 1.5 MiB, and then no order of final values is safe: two jobs that swap hosts overcommit whichever is stored first |
| An ordered log of immutable records, cut into transactions anywhere between two changes | Chosen. Every prefix is a state that the core was in |

The price is a copy of a job's record for each change. 40 simultaneous commits of 256 ranks take 0.6 to 1.1 s in all, including
planning and the scripted agents' work (see `manager-scale.md`). The ledger is not stored: it is derived from the jobs.

A reply that changes nothing still waits for a read of the leader key. The first design skipped that read. It is unsafe: a deposed
leader would confirm the abort of a migration that its successor has committed, or tell an agent to remove a job that it has never
heard of.

That read was at first a transaction with a comparison and no operation. etcd serves such a transaction from the local member, so a deposed
leader passed it, and the test with one member could not tell. The transaction now reads the key, and the test has three members. The only
other local read is a member's record of its own disk revision, which is meant to be local.

## When the incarnation rises

Raising it at the failure needs a second state for "raised but not placed", and reports restarts of jobs that then fail for lost
copies. It rises at placement instead, in one transaction with `job_restarted`. In between, the job holds no hosts, and that alone
fences the old coordinator.

Between the failure and the placement, the survivors' slots are free in the ledger. They are held during each scheduling pass, or the
lost ranks of one job would displace the survivors of another. If holds keep all waiting jobs from fitting, they are ignored. A job
that cannot fit keeps queued jobs off its slots for 10 minutes, so that it still fits when its host returns.

## Checking

`TestRandomFaultsKeepInvariantsAndAreDeterministic` runs 300 random steps per seed: crashes, pauses, wiped disks, drains, stale and
repeated requests, and leaders that die with a prefix of their changes stored. It checks the stored records after every change, and
runs each seed twice to compare all effects. 3,000 seeds pass (`-seeds 3000`); the default is 100.

| Deliberate defect | Seeds of 100 that fail |
|---|---|
| Migration destinations are not charged | 46 |
| Holders survive a wiped disk | 82 |
| The incarnation is not compared | 0 at first, then 94 |

The last defect went unnoticed because commits check their generation as well. The test now also requires that a stale request leaves
the job unchanged.

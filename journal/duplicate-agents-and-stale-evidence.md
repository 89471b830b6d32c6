# Four assumptions of the control plane that did not hold

All were found by reading the code (model-labelled).

## A new agent process means that the old one has died

An agent on a cloned disk has the same name, certificate and store ID, so the two evicted each other at every reconnection.

| Option | Verdict |
|---|---|
| Compare addresses or machine IDs | A clone usually has the same host name and machine ID |
| Refuse a new agent while the host is up | A rebooted host would wait for the whole failure timeout |
| Ping the old agent | With one advertised address, the ping may reach either |
| Wait for the old agent's next reports | Chosen first. A closed session or 1.5 s of silence admits the new agent. A report 1 s after its first attempt proves a duplicate, which is stored, so a failover or a short outage does not reopen the question |

That proof was wrong. A report may arrive any time after its sender has died, as behind a paused leader, and the simulation's seeds 14227 and 29790 then refused a
rebooted host as a clone. A longer delay would only make that rarer. Now the proof is a ping that the leader sends after the new agent's attempt, and that the connected instance answers.
If it reaches the clone instead, nothing is stored, and the clone keeps waiting for as long as the original reports.

A clone that first connects while the original is silent, or between two leaders, won once, until [its address became part of the evidence](bug-clone-evicts-paused-original.md).

## Raft's `Match` says what a member has acknowledged

An election resets it to 0, so any readable log passed as current. Treating 0 as "replace the member" would bring back
[the lost vote](bug-manager-restart-discards-its-vote.md): a restarted leader always has 0 at its successor. Instead the leader first makes a linearizable read, which Raft
postpones until the leader has committed in its own term. If the member still has 0, the others form a quorum that has every committed entry, so its log is merely that of a slow follower.
The read also silences a deposed leader. `TestLeaderVouchesForNoLogWithoutAQuorum` covers the read; no test hits the milliseconds after an election.

## Checking each call checks the certificate

An interceptor runs once, and a stream lasts for hours. A deadline on the stream's context would not wake a handler in `Recv`. The connection now closes at the
certificate's expiry, as it already did at a revocation.

## Old checkpoints may make room for new ones

1,000 newer jobs of a user deleted a checkpoint. Counting such jobs toward the cluster's limit of 10,000 would let one user stop all submissions, and counting every
resumable job would refuse a user for failed batch jobs, which only have their input. So jobs with rank images or unfetched output expire only by age, and their owner is refused at 5,000.

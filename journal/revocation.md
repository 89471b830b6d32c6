# Revoking credentials

A leaked key was valid until its certificate expired, and a host's or an administrator's key could renew itself without end.

| Option | Why not |
|---|---|
| A list of serial numbers (a CRL) | The managers would have to record every certificate, and a renewal by the thief gets a new number |
| Short lifetimes | Users would need new credentials from an administrator every few days |
| A counter for each holder, copied into certificates | A restore from an older backup lowers it, and the next revocation then misses newer certificates |
| Refuse certificates whose `NotBefore` precedes the revocation | A renewal that passed its check just before the revocation is signed just after it |
| **A first issue time in the identity, which renewals keep** | Chosen. One record for each revoked holder, and no race |

The leader issues times after every revocation, so new credentials are valid at once even if an earlier leader's clock was ahead. Issuing a
user's certificate therefore needs the leader; before, any manager did it.

A TLS alert would be the simplest refusal, but a client sees it as an unreachable manager, retries for 10 s, and cannot say why. A revoked peer
therefore completes the handshake for gRPC, and each call fails with the reason. Open connections are closed in both directions, so that
a revoked host answers no ping and its jobs restart elsewhere. Agents keep the list on disk, or a restart without a leader would readmit the peer.

An administrator's key can issue credentials under any name, so revoking it proves nothing. The remedy is a new authority. A rotation with
two trusted authorities would keep jobs running, but after a leak the old one must stop being trusted at once, and suspending loses no work.

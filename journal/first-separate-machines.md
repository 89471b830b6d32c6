# The first run on separate machines

A 16-rank `shallow_water` job under MPICH 4.0.2, with a 10 s interval, on virtual machines of 4 cores with round trips of 2 ms or more.

| Event | Result |
|---|---|
| Start | On 7 of 8 hosts. The eighth ran another kernel, and so had another CPU class |
| Checkpoints | 23 committed and none aborted. The four that were inspected paused the job for 46 to 55 ms |
| One machine destroyed | Declared failed after 3 s. The job waited, and said that only 14 of its 16 ranks had room in its class |
| Three machines added | Steps resumed 1.8 s after the first had joined |
| One rank migrated, after which the job ran on 8 machines | Blackout of 296 ms |
| End | Standard output and all files equal those of `mpirun` over TCP on one machine, run with the guest library preloaded |

## What it showed

The CPU class included a hash of the vDSO, because a guest holds pointers into it. Two kernel builds therefore made two classes, even
on equal processors. [kernel-upgrades.md](kernel-upgrades.md) has the fix.

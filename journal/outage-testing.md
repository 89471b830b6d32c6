# Testing outages, quarantine and sessions with the default settings

## Problem

Nearly all cluster tests turn the eviction wait off, and each of these features had been tested only by its author.

## Method

A throwaway driver ran 15 seeded rounds of 5 to 7 minutes, up to five at once on 4 CPUs of a busy machine. Each round had three managers and five hosts in network
namespaces, with the default timeouts. Two jobs of 3 ranks ran at all times: `message_check` or `shallow_water`, and a program that checks its own
locked counter, exclusive `mkdir`, appends, renames and reads of other ranks' files. Intervals were 2 s to 10 minutes. Some jobs were attached, published their files, or had several ranks in a VM.
Two rounds aimed the faults at a job's last steps. Six ran a build in which every move has no pre-copy. The seed fixes the draws, but not their timing.

| Promise | Check |
|---|---|
| P3, files and output equal an undisturbed run | The programs' own checks. Sorted standard output and every file against `mpirun` |
| An evicted host writes nothing | In seven rounds, all output directories again at the round's end |
| P2 | Lines of the file program that a rollback removed from `gang logs`, polled every second. That is a lower bound |
| Faults only cost time | Every job succeeds, after `gang resume` if the driver canceled or suspended it |
| No needless restart, stall or quarantine | Each such event was read beside the faults before it |

P1's count of copies and P4 were not checked. Nor were Open MPI, `--once`, batch jobs, signals or a paused machine.

| Fault, of 1 to 70 s | Count |
|---|---|
| A host isolated: both ways, inbound, outbound, three times in a row | 32, 24, 30, 3 |
| One link; a host from its peers; only port 7410; only the other ports; 15% loss | 17, 15, 7, 1, 3 |
| A host from the managers; all hosts from them; the leader isolated; the whole network | 11, 19, 18, 24 |
| Repeated resets of sessions; one reset of all connections | 20, 8 |
| An agent paused, killed, sent SIGTERM; the leader killed | 17, 11, 36, 11 |
| A disk frozen, full, nearly full | 8, 17, 4 |

A few of these 336 were skipped because their host already had a process or disk fault. They overlapped with 110 `gang migrate`, 52 `checkpoint`, 38 `suspend` and 26 `cancel` commands.

Three more rounds killed the source (12 times) or the destination (7 times) 20 to 200 ms after the start of `gang migrate`, with no pre-copy. The phase that each kill hit was not recorded, and only one was reported as an aborted move.

## Results

All 317 jobs, and the 9 of those three rounds, had the right output and files. No measured rollback exceeded the interval, and no job was reported as stalled. 44 outages ended with the ranks running on.
Each of the 10 quarantines followed an injected fault of its host.

| Find | Outcome |
|---|---|
| A host with only its disk's reserve free got new jobs and moves, and then refused their writes. A job was moved back to the host that had just made it restart | Such hosts are the last choice. `TestHostWithLowDiskGetsRanksOnlyIfOthersHaveNoRoom` |
| A stopping agent used up its four attempts in 3.6 s of TCP resets, and the job rolled back | It keeps trying for a minute |
| The leader restarted a job 0.6 s after its outage had ended, on a stale report | It needs a report from after the deadline |
| A start failed with `make tmpfs read-only: invalid argument` when another node's data directory was removed just then | `TestHiddenDirectoryMayBeRemovedDuringStart` |
| `outage_started` blamed a healthy host if the coordinator's was isolated | It also names the coordinator's host |
| From reading: the 10 s for a named pipe's other end ran through outages, holds and moves | The coordinator supplies a clock that stops then. The hold clock would not do, because the coordinator's host may have no ranks |

Counting a low disk as full was rejected: a cluster whose disks are all low would then start no job, although jobs that write little run there.

## Left as it is

- `gang cancel` during an outage waits for no host. Three cancellations lost the work since the last checkpoint, and said so. In one, the hosts had lost only the managers.
- Commands fail with "this manager is not the leader" after about 12 s without a leader.
- A stream whose receive window was full can stay idle after an outage. That was neither isolated nor fixed.
- A report of a job that stayed `recovering` for 80 s after a full disk was not reproduced. That is the documented state of a job that fits nowhere else.
- With three of four disks low, a job that wrote 40 MiB was still `running` after 2 minutes, before and after the fix. No second host had room for its output, which probably explains it.
- One `gang suspend` succeeded although its job had rolled back 255 ms after the client's process was started. The request probably arrived after that restart.
- Twice a job printed nothing for 100 s: once in a partition of 70 s, and once while the machine was so overloaded that managers lost elections with no fault. That overload also restarted a starting job. All three then succeeded.

The rounds were not repeated with the last fixes.
